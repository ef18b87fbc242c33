//go:build linux

package hardware

import (
	"io"
	"net"
	"time"
)

// measureRoundTrip sends messageBytes over loopback TCP to another goroutine, which sends them back.
// It counts the bytes of both directions.
func measureRoundTrip(duration time.Duration, messageBytes int) (Measurement, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Measurement{}, err
	}
	defer listener.Close()
	go echoMessages(listener, messageBytes)
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return Measurement{}, err
	}
	defer connection.Close()
	message := make([]byte, messageBytes)
	return measureOperations(duration, 2*messageBytes, func() error {
		if _, err := connection.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(connection, message)
		return err
	})
}

// echoMessages serves one connection until it fails, which the sender then observes.
func echoMessages(listener net.Listener, messageBytes int) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	for message := make([]byte, messageBytes); err == nil; {
		_, err = io.ReadFull(connection, message)
		if err == nil {
			_, err = connection.Write(message)
		}
	}
}
