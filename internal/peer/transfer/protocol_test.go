package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func FuzzDecodeRequest(f *testing.F) {
	f.Add(Encode(PullRequest{
		Kind: RequestPull, Urgent: true, Log: ids.CatalogLog, From: store.Position{Byte: 9},
	}))
	f.Add([]byte{byte(RequestPull)})
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := DecodePullRequest(body); err == nil {
			decoded, err := DecodePullRequest(Encode(request))
			require.NoError(t, err)
			require.Equal(t, request, decoded)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	frame, end := store.AppendFrame(nil, store.Position{}, store.Batch{RecordCount: 1, Records: []byte("records")})
	f.Add(append(Encode(ReplyHeader{Kind: ReplyChunk, SourceEnd: end.Byte}), frame...))
	f.Add(checkpoint.Append(Encode(ReplyHeader{Kind: ReplyResult}), &checkpoint.Checkpoint{Index: 3, Term: 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		header, payload, err := decodeReply(body)
		if err != nil {
			return
		}
		require.Equal(t, body, append(Encode(header), payload...))
		if end, err := (store.Chunk{Start: header.Start, Frames: payload}).Verify(); err == nil {
			require.Equal(t, header.Start.Byte+uint64(len(payload)), end.Byte)
		}
		_, _ = checkpoint.Decode(payload) // Only a panic is a failure.
	})
}
