package weirv1

import (
	"bytes"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

// Codec is a gRPC codec with the standard protobuf wire format. It uses the vtprotobuf methods of a
// message that has them, and gRPC's own codec for any other message. Pass it to grpc.ForceCodecV2 or
// grpc.ForceServerCodecV2; it is not registered globally, so that it leaves an application's other
// connections alone.
//
// The string and bytes fields of a decoded message share one private copy of the wire bytes. They stay
// valid forever, but retaining one field retains the whole message: clone a small field before storing it.
type Codec struct{}

type fastMarshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(destination []byte) (int, error)
}

type fastUnmarshaler interface {
	UnmarshalVTUnsafe(source []byte) error
}

// Name returns the content subtype.
func (Codec) Name() string { return grpcproto.Name }

// Marshal encodes message.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	fast, ok := message.(fastMarshaler)
	if !ok {
		return encoding.GetCodecV2(grpcproto.Name).Marshal(message)
	}
	size := fast.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		encoded := make([]byte, size)
		_, err := fast.MarshalToSizedBufferVT(encoded)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	encoded := BufferPool.Get(size)
	if _, err := fast.MarshalToSizedBufferVT(*encoded); err != nil {
		BufferPool.Put(encoded)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(encoded, BufferPool)}, nil
}

// Unmarshal replaces the contents of message with the decoded data.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	if decoder, ok := message.(*AppendDecoder); ok {
		decoder.setRequest(data)
		return nil
	}
	fast, ok := message.(fastUnmarshaler)
	if !ok {
		return encoding.GetCodecV2(grpcproto.Name).Unmarshal(data, message)
	}
	if resettable, ok := message.(interface{ Reset() }); ok {
		resettable.Reset()
	}
	return fast.UnmarshalVTUnsafe(JoinBuffers(data))
}

// JoinBuffers returns a copy of data. Unlike data.Materialize, it does not zero the memory that it overwrites.
func JoinBuffers(data mem.BufferSlice) []byte {
	frames := make([][]byte, 0, 8)
	for _, buffer := range data {
		frames = append(frames, buffer.ReadOnlyData())
	}
	return bytes.Join(frames, nil)
}
