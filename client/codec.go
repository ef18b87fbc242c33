package client

import (
	"google.golang.org/grpc/mem"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/framing"
)

// codec adds the client's own forms of the streams' messages, which need no allocation per append or record.
type codec struct{ weirv1.Codec }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	if batch, isEncoded := message.(*encodedBatch); isEncoded {
		header, request := mem.SplitUnsafe(mem.NewBuffer((*[]byte)(batch), weirv1.BufferPool), framing.HeaderBytes)
		header.Free()
		return mem.BufferSlice{request}, nil
	}
	return c.Codec.Marshal(message)
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch batch := message.(type) {
	case *resultBatch:
		response := data.MaterializeToBuffer(weirv1.BufferPool)
		defer response.Free()
		return batch.decode(response.ReadOnlyData())
	case *recordBatch:
		return batch.unmarshal(data)
	default:
		return c.Codec.Unmarshal(data, message)
	}
}
