package envelope

import (
	"context"
	"fmt"
	"io"

	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// Reader returns a range of an object's content in order, and fetches and decodes the following chunks meanwhile. It
// holds at most Options.ReadAheadCount+1 chunks of Options.RequestBytes, and the stored form of those in progress. It
// is not safe for concurrent use.
type Reader struct {
	object *Object
	ctx    context.Context
	cancel context.CancelFunc

	// The content from nextOffset to endOffset has not been requested yet.
	nextOffset, endOffset int64
	// requests has the results of the started requests, in order.
	requests []chan chunk
	// readAheadCount starts at 1 and doubles with each chunk, so a caller that stops early wastes few requests.
	readAheadCount int
	current        chunk
}

// chunk is verified content, and the error that follows it.
type chunk struct {
	content []byte
	err     error
}

// NewReader returns a reader of lengthBytes bytes from offset on, which must lie within the content. ctx applies to all
// its requests. The caller must close it.
func (o *Object) NewReader(ctx context.Context, offset, lengthBytes int64) (*Reader, error) {
	if offset < 0 || lengthBytes < 0 || lengthBytes > o.contentBytes-offset {
		return nil, fmt.Errorf("%w: offset=%d and lengthBytes=%d are outside the %d bytes of object %s",
			objectstore.ErrInvalidArgument, offset, lengthBytes, o.contentBytes, o.name)
	}
	ctx, cancel := context.WithCancel(ctx)
	return &Reader{object: o, ctx: ctx, cancel: cancel, nextOffset: offset, endOffset: offset + lengthBytes, readAheadCount: 1}, nil
}

// Read implements io.Reader. An error follows all content before the block that failed, and is final.
func (r *Reader) Read(buffer []byte) (int, error) {
	for len(r.current.content) == 0 {
		if r.current.err != nil {
			return 0, r.current.err
		}
		r.current = chunk{} // Releases the consumed chunk before another is requested.
		r.current = r.receiveChunk()
	}
	count := copy(buffer, r.current.content)
	r.current.content = r.current.content[count:]
	return count, nil
}

func (r *Reader) receiveChunk() chunk {
	for len(r.requests) <= r.readAheadCount && r.nextOffset < r.endOffset {
		r.startRequest()
	}
	r.readAheadCount = min(2*r.readAheadCount, r.object.options.ReadAheadCount)
	if len(r.requests) == 0 {
		return chunk{err: io.EOF}
	}
	request := r.requests[0]
	r.requests = r.requests[1:]
	return <-request
}

func (r *Reader) startRequest() {
	blockBytes := int64(r.object.header.BlockBytes)
	blockCount := max(1, int64(r.object.options.RequestBytes)/blockBytes)
	start := r.nextOffset
	end := min((start/blockBytes+blockCount)*blockBytes, r.endOffset)
	r.nextOffset = end
	result := make(chan chunk, 1)
	r.requests = append(r.requests, result)
	go func() {
		content, err := r.object.readRange(r.ctx, start, end)
		result <- chunk{content, err}
	}()
}

// Close cancels the requests in progress, and waits until they have ended.
func (r *Reader) Close() error {
	r.cancel()
	for _, request := range r.requests {
		<-request
	}
	r.requests = nil
	r.current = chunk{err: errClosed}
	return nil
}
