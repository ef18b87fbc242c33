package framing

import "encoding/binary"

// These are from RFC 9113.
const (
	frameData, frameHeaders, frameResetStream = 0, 1, 3
	flagEndStream                             = 1
	flagsOffset, streamIDOffset               = 4, 5
)

// Observer is told which received bytes a server's connection holds, and for which HTTP/2 stream. gRPC does not
// report that.
type Observer interface {
	// BeginStream is called before gRPC reads the headers of a stream. It may block, and an error ends the connection.
	BeginStream(streamID uint32) error
	// HoldStreamBytes is called before gRPC gets sizeBytes of a stream's data.
	HoldStreamBytes(streamID uint32, sizeBytes int)
	// EndStream is called when either end resets a stream, and when the server writes its trailers.
	EndStream(streamID uint32)
	// HoldBytes is called for each buffer of a framed message, and ReleaseMessage for their sum.
	HoldBytes(sizeBytes int64)
	ReleaseMessage(sizeBytes int)
}

// SetObserver may be called only by Credentials.OnConnect, on a server.
func (c *Connection) SetObserver(observer Observer) {
	c.observer = observer
	c.written.onHeader = func(header *[HeaderBytes]byte) {
		if header[typeOffset] == frameResetStream ||
			(header[typeOffset] == frameHeaders && header[flagsOffset]&flagEndStream != 0) {
			observer.EndStream(getStreamID(header))
		}
	}
}

func getStreamID(header *[HeaderBytes]byte) uint32 {
	return binary.BigEndian.Uint32(header[streamIDOffset:]) &^ (1 << 31)
}

// observeHeader reports the frame in c.header.
func (c *Connection) observeHeader() error {
	switch {
	case c.observer == nil:
	case c.header[typeOffset] == frameHeaders:
		return c.observer.BeginStream(getStreamID(&c.header))
	case c.header[typeOffset] == frameResetStream:
		c.observer.EndStream(getStreamID(&c.header))
	}
	return nil
}
