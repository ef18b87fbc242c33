package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
)

// frameKind is the operation of a frame between the Dragonboat client and a node. Both ends are the same
// executable, so the format has no version.
type frameKind uint8

const (
	// frameAppend has a batch's ID and values. Its reply has the ID, and the first offset as argument.
	frameAppend frameKind = iota
	// frameRead has a byte position as argument. Its reply has the log's bytes from there.
	frameRead
	// frameFindLeader has a reply whose argument is the leader's node index.
	frameFindLeader
	// frameError is a reply whose payload is an error message.
	frameError
)

const (
	frameHeaderBytes     = 25
	maxFramePayloadBytes = 1 << 20
	frameBufferBytes     = 256 << 10
	frameQueueLength     = 1 << 14
)

type frame struct {
	kind     frameKind
	logIndex int
	id       appendID
	argument uint64
	payload  []byte
}

func (f *frame) encode() []byte {
	encoded := append(make([]byte, 0, frameHeaderBytes+len(f.payload)), byte(f.kind))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(f.logIndex))
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(f.id))
	encoded = binary.LittleEndian.AppendUint64(encoded, f.argument)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(f.payload)))
	return append(encoded, f.payload...)
}

func readFrame(reader io.Reader) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	payloadBytes := binary.LittleEndian.Uint32(header[21:])
	if payloadBytes > maxFramePayloadBytes {
		return frame{}, fmt.Errorf("frame payload of %d bytes exceeds %d", payloadBytes, maxFramePayloadBytes)
	}
	decoded := frame{
		kind:     frameKind(header[0]),
		logIndex: int(binary.LittleEndian.Uint32(header[1:])),
		id:       appendID(binary.LittleEndian.Uint64(header[5:])),
		argument: binary.LittleEndian.Uint64(header[13:]),
		payload:  make([]byte, payloadBytes),
	}
	_, err := io.ReadFull(reader, decoded.payload)
	return decoded, err
}

// frameConnection writes all queued frames with one system call.
type frameConnection struct {
	net.Conn
	queue  chan []byte
	closed chan struct{}
}

func newFrameConnection(connection net.Conn) *frameConnection {
	return &frameConnection{Conn: connection, queue: make(chan []byte, frameQueueLength), closed: make(chan struct{})}
}

// sendFrame blocks while the queue is full, and drops the frame once the connection has failed.
func (c *frameConnection) sendFrame(outgoing frame) {
	select {
	case c.queue <- outgoing.encode():
	case <-c.closed:
	}
}

// exchangeFrames writes the queued frames and passes received ones to handleFrame until the connection fails.
func (c *frameConnection) exchangeFrames(handleFrame func(frame)) {
	defer c.Close()
	defer close(c.closed)
	go c.writeFrames()
	reader := bufio.NewReaderSize(c, frameBufferBytes)
	for {
		incoming, err := readFrame(reader)
		if err != nil {
			return
		}
		handleFrame(incoming)
	}
}

// writeFrames ignores write errors, because the reading goroutine sees the same failure.
func (c *frameConnection) writeFrames() {
	writer := bufio.NewWriterSize(c, frameBufferBytes)
	for {
		select {
		case encoded := <-c.queue:
			_, _ = writer.Write(encoded)
			if len(c.queue) == 0 {
				_ = writer.Flush()
			}
		case <-c.closed:
			return
		}
	}
}
