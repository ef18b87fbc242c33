package weirv1

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestCodecRoundTrip(t *testing.T) {
	for _, message := range []proto.Message{
		&AppendRequest{},
		&AppendRequest{
			Log: "payments", ExpectedOffset: new(uint64(0)),
			Records: []*Record{{Value: bytes.Repeat([]byte("v"), 1<<16)}},
		},
		wrapperspb.String("a message without vtprotobuf methods"),
	} {
		encoded, err := Codec{}.Marshal(message)
		require.NoError(t, err)
		wire := encoded.Materialize()
		encoded.Free()
		decoded := proto.Clone(message)
		frames := mem.BufferSlice{mem.SliceBuffer(wire[:len(wire)/2]), mem.SliceBuffer(wire[len(wire)/2:])}
		require.NoError(t, Codec{}.Unmarshal(frames, decoded))
		clear(wire) // gRPC reuses its buffers.
		require.True(t, proto.Equal(message, decoded))
	}
}

func FuzzCodecUnmarshal(f *testing.F) {
	seed, err := (&AppendStreamRequest{
		Appends: []*StreamAppend{{LogId: 2, Producer: &Producer{Id: 1}, Records: []*Record{{Key: []byte("k")}}}},
	}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, wire []byte) {
		var request AppendStreamRequest
		if (Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, &request) == nil {
			_, err := Codec{}.Marshal(&request)
			require.NoError(t, err)
		}
	})
}

func TestErrorSurvivesStatus(t *testing.T) {
	for number := 1; number < len(ErrorCode_name); number++ {
		require.Contains(t, grpcCodes, ErrorCode(number))
		sent := &Error{Code: ErrorCode(number), Message: "message", RetryAfterMs: 7}
		require.True(t, proto.Equal(sent, ExtractError(sent.GRPCStatus().Err())))
		require.Same(t, sent, ExtractError(fmt.Errorf("wrapped: %w", sent)))
	}
	require.Nil(t, ExtractError(nil))
	require.Nil(t, ExtractError(errors.New("connection refused")))
}

func TestHTTPStatuses(t *testing.T) {
	for code, expected := range map[ErrorCode]int{
		ErrorCode_ERROR_CODE_BUSY:                 http.StatusTooManyRequests,
		ErrorCode_ERROR_CODE_TIMEOUT:              http.StatusGatewayTimeout,
		ErrorCode_ERROR_CODE_CONDITION_FAILED:     http.StatusConflict,
		ErrorCode_ERROR_CODE_IDEMPOTENCY_CONFLICT: http.StatusConflict,
	} {
		require.Equal(t, expected, runtime.HTTPStatusFromCode(Errorf(code, "").GRPCStatus().Code()), code)
	}
}
