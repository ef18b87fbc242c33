//go:build linux

package main

import (
	"io"
	"net"
	"time"
)

// measureRoundTrip sends messageBytes over loopback TCP to another goroutine, which sends them back.
func measureRoundTrip(duration time.Duration, messageBytes int) (measurement, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return measurement{}, err
	}
	defer listener.Close()
	go echoMessages(listener, messageBytes)
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return measurement{}, err
	}
	defer connection.Close()
	message, startTime := make([]byte, messageBytes), time.Now()
	latencies, err := repeatOperation(duration, func() error {
		if _, err := connection.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(connection, message)
		return err
	})
	if err != nil {
		return measurement{}, err
	}
	return summarizeLatencies(latencies, messageBytes, time.Since(startTime)), nil
}

// echoMessages serves one connection until it fails, which the sender then observes.
func echoMessages(listener net.Listener, messageBytes int) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer connection.Close()
	for message := make([]byte, messageBytes); err == nil; {
		if _, err = io.ReadFull(connection, message); err == nil {
			_, err = connection.Write(message)
		}
	}
}
