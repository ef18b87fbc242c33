package framing

import (
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/grpc/mem"
)

// chunkBytes is the most memory that is allocated for bytes that have not arrived.
const chunkBytes = 16 << 10

// Read returns the bytes of HTTP/2 frames, and handles the messages between them.
func (c *Connection) Read(buffer []byte) (int, error) {
	for len(c.unreadHeader) == 0 && c.unreadBytes == 0 {
		if err := c.readHeader(); err != nil {
			return 0, err
		}
	}
	if len(c.unreadHeader) > 0 {
		count := copy(buffer, c.unreadHeader)
		c.unreadHeader = c.unreadHeader[count:]
		return count, nil
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.unreadBytes)])
	c.unreadBytes -= count
	if c.dataStreamID != 0 {
		c.observer.HoldStreamBytes(c.dataStreamID, count)
	}
	return count, err
}

// readHeader begins the next frame, or handles the next message.
func (c *Connection) readHeader() error {
	if _, err := io.ReadFull(c.Conn, c.header[:]); err != nil {
		return err
	}
	c.unreadBytes = int(binary.BigEndian.Uint32(c.header[:]) >> 8)
	if c.unreadBytes > 0 || c.header[typeOffset] != frameType {
		c.unreadHeader = c.header[:]
		c.dataStreamID = 0
		if c.observer != nil && c.header[typeOffset] == frameData {
			c.dataStreamID = getStreamID(&c.header)
		}
		return c.observeHeader()
	}
	sizeBytes := binary.BigEndian.Uint32(c.header[lengthOffset:])
	if c.header[versionOffset] != Version || int64(sizeBytes) > int64(c.config.MaxMessageBytes) {
		return fmt.Errorf("a framed message has version %d and %d bytes, expected version %d and at most %d bytes",
			c.header[versionOffset], sizeBytes, Version, c.config.MaxMessageBytes)
	}
	return c.readMessage(int(sizeBytes))
}

func (c *Connection) readMessage(sizeBytes int) error {
	handler := c.handler.Load()
	if handler == nil {
		// The sender may be unauthenticated, so its message gets no buffer.
		_, err := io.CopyN(io.Discard, c.Conn, int64(sizeBytes))
		return err
	}
	var payload mem.BufferSlice
	defer func() {
		if c.observer != nil {
			c.observer.ReleaseMessage(payload.Len())
		}
		payload.Free()
	}()
	for remainingBytes := sizeBytes; remainingBytes > 0; remainingBytes -= chunkBytes {
		chunk := c.config.Pool.Get(min(remainingBytes, chunkBytes))
		payload = append(payload, mem.NewBuffer(chunk, c.config.Pool))
		if c.observer != nil {
			c.observer.HoldBytes(int64(len(*chunk)))
		}
		if _, err := io.ReadFull(c.Conn, *chunk); err != nil {
			return err
		}
	}
	(*handler)(payload)
	return nil
}
