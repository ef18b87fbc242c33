package framing

import (
	"cmp"
	"encoding/binary"
	"net"
)

// frameScanner finds the ends of the frames in a stream of bytes. The zero value is between two frames.
type frameScanner struct {
	// headerBytes is the part of the current header that has passed, and payloadBytes the part of the payload that
	// has not.
	headerBytes, payloadBytes int
	header                    [HeaderBytes]byte
	// onHeader, if not nil, is called for each complete header.
	onHeader func(header *[HeaderBytes]byte)
}

func (s *frameScanner) isBetweenFrames() bool { return s.headerBytes == 0 }

// scanFrame advances to the end of the current frame or of data, and returns the bytes that it passed.
func (s *frameScanner) scanFrame(data []byte) (count int) {
	for ; s.headerBytes < HeaderBytes; s.headerBytes++ {
		if count == len(data) {
			return count
		}
		if s.headerBytes < typeOffset {
			s.payloadBytes = s.payloadBytes<<8 | int(data[count])
		}
		s.header[s.headerBytes] = data[count]
		if s.headerBytes == HeaderBytes-1 && s.onHeader != nil {
			s.onHeader(&s.header)
		}
		count++
	}
	passedBytes := min(s.payloadBytes, len(data)-count)
	s.payloadBytes -= passedBytes
	if s.payloadBytes == 0 {
		s.headerBytes = 0
	}
	return count + passedBytes
}

// Write writes bytes of HTTP/2 frames. If they end inside a frame, messages wait for the next call, which gRPC makes
// without delay.
func (c *Connection) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		if c.written.isBetweenFrames() {
			if err := c.waitForLock(); err != nil {
				return count, err
			}
		}
		end := count + c.written.scanFrame(data[count:])
		for end < len(data) && !c.isSenderWaiting.Load() {
			end += c.written.scanFrame(data[end:])
		}
		var writtenBytes int
		writtenBytes, err = c.Conn.Write(data[count:end])
		count += writtenBytes
		if err == nil && c.written.isBetweenFrames() {
			c.releaseLock()
		}
	}
	return count, c.closeOnError(err)
}

func (c *Connection) waitForLock() error {
	isAcquired := c.tryAcquireLock()
	if isAcquired {
		return nil
	}
	select {
	case c.writeLock <- struct{}{}:
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

func (c *Connection) tryAcquireLock() bool {
	select {
	case c.writeLock <- struct{}{}:
		return true
	default:
		return false
	}
}

func (c *Connection) releaseLock() { <-c.writeLock }

// TryLock reserves the connection unless something is being written. The caller must then call SendAndUnlock.
func (c *Connection) TryLock() bool {
	isAcquired := c.tryAcquireLock()
	isCorked := isAcquired && c.corked.TryCork()
	if isAcquired && !isCorked {
		c.releaseLock()
	}
	return isCorked
}

// Send returns once the socket has taken a message. Its calls must not overlap. message is a buffer of Credentials.Pool
// in which the payload follows HeaderBytes, and passes to the connection.
func (c *Connection) Send(message *[]byte) error {
	c.isSenderWaiting.Store(true)
	err := c.waitForLock()
	c.isSenderWaiting.Store(false)
	if err != nil {
		return err
	}
	return c.finishMessage(c.collectMessage(message))
}

// SendAndUnlock is Send after TryLock, and never blocks. A failure closes the connection.
func (c *Connection) SendAndUnlock(message *[]byte) {
	err := c.collectMessage(message)
	isSent := err == nil && c.corked.TryUncork()
	if isSent {
		c.releaseLock()
		return
	}
	go func() { _ = c.finishMessage(err) }()
}

// collectMessage encrypts message into the corked connection.
func (c *Connection) collectMessage(message *[]byte) error {
	// TLS adds up to recordOverheadBytes to each record, and only the last is smaller than minRecordBytes.
	const recordOverheadBytes, minRecordBytes = 32, 1 << 10
	defer c.config.Pool.Put(message)
	data := *message
	copy(data, []byte{typeOffset: frameType, versionOffset: Version})
	binary.BigEndian.PutUint32(data[lengthOffset:], uint32(len(data)-HeaderBytes))
	c.corked.Cork(len(data) + (len(data)/minRecordBytes+1)*recordOverheadBytes)
	_, err := c.Conn.Write(data)
	return err
}

func (c *Connection) finishMessage(collectErr error) error {
	defer c.releaseLock()
	return c.closeOnError(cmp.Or(collectErr, c.corked.Uncork()))
}

// closeOnError keeps further bytes from following an incomplete frame.
func (c *Connection) closeOnError(err error) error {
	if err != nil {
		_ = c.Close() // err is the cause.
	}
	return err
}
