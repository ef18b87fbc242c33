package snapshot

import (
	"math"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestMalformedRequestClosesItsStream(t *testing.T) {
	leader, _, receiver := startCluster(t, nodeSetup{})
	newLogWriter(testLog).appendRecords(10, 1024, leader)
	valid := encodeFixed(pullRequest{Version: protocolVersion, Log: testLog})
	catalogBody := encodeFixed(catalogRequest{Version: catalogRequestVersion})
	for name, body := range map[string][]byte{
		"empty": nil, "truncated": valid[:len(valid)-1], "trailing bytes": append(valid, 0),
		"unknown version": encodeFixed(pullRequest{Version: protocolVersion + 1, Log: testLog}),

		"truncated catalog request": catalogBody[:len(catalogBody)-1],
		"oversized catalog request": append(catalogBody, 0),
	} {
		stream, err := receiver.transport.DialStream(t.Context(), leaderID)
		require.NoError(t, err)
		stream.SetProgressTimeout(testTimeout)
		require.NoError(t, stream.WriteFrame(body, nil))
		_, err = stream.ReadFrame()
		require.Error(t, err, name)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, name)
		stream.Close()
	}
	receiver.requestRecovery(testLog, 10)
	receiver.waitUntilRecovered(t)
	receiver.requireCopyOf(t, leader, testLog, 10)
}

// The follower's manager is replaced by a script that answers each request with one bad reply.
func TestMalformedReplyIsNeverInstalled(t *testing.T) {
	frame, _ := store.AppendFrame(nil, store.Position{}, store.Batch{RecordCount: 1, Records: []byte("records")})
	frame[len(frame)-1] ^= 1
	uncovered := checkpoint.Checkpoint{Index: 10, Term: 1, Store: []byte("not a store state")}
	for name, reply := range map[string][]byte{
		"truncated header":    {byte(replyChunk)},
		"unknown kind":        encodeFixed(replyHeader{Kind: replyKindLimit}),
		"corrupt chunk":       encodeFixed(replyHeader{Kind: replyChunk, ChunkBytes: uint32(len(frame))}),
		"oversized chunk":     encodeFixed(replyHeader{Kind: replyChunk, ChunkBytes: math.MaxUint32}),
		"empty checkpoint":    encodeFixed(replyHeader{Kind: replyCheckpoint}),
		"garbled checkpoint":  append(encodeFixed(replyHeader{Kind: replyCheckpoint}), 1, 2, 3),
		"invalid store state": checkpoint.Append(encodeFixed(replyHeader{Kind: replyCheckpoint}), &uncovered),
	} {
		t.Run(name, func(t *testing.T) {
			var script sync.WaitGroup
			t.Cleanup(script.Wait)
			leader, follower, receiver := startCluster(t, nodeSetup{})
			newLogWriter(testLog).appendRecords(10, 1024, leader)
			follower.Close()
			var frames []byte
			if name == "corrupt chunk" {
				frames = frame
			}
			script.Go(func() { answerAllRequests(t, follower, reply, frames) })

			receiver.requestRecovery(testLog, 10)
			receiver.waitUntilRecovered(t)
			receiver.requireCopyOf(t, leader, testLog, 10)
		})
	}
}

func answerAllRequests(t *testing.T, n *testNode, reply, frames []byte) {
	for {
		stream, err := n.transport.AcceptStream(t.Context())
		if err != nil {
			return
		}
		for err == nil {
			_, err = stream.ReadFrame()
			if err == nil {
				err = stream.WriteFrame(reply, frames)
			}
		}
		stream.Close()
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(encodeFixed(pullRequest{
		Version: protocolVersion, Urgent: true, Log: ids.CatalogLog, From: store.Position{Byte: 9},
	}))
	f.Add([]byte{protocolVersion})
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := decodeRequest(body); err == nil {
			decoded, err := decodeRequest(encodeFixed(request))
			require.NoError(t, err)
			require.Equal(t, request, decoded)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	frame, end := store.AppendFrame(nil, store.Position{}, store.Batch{RecordCount: 1, Records: []byte("records")})
	f.Add(append(encodeFixed(replyHeader{Kind: replyChunk, SourceEnd: end.Byte}), frame...))
	f.Add(checkpoint.Append(encodeFixed(replyHeader{Kind: replyCheckpoint}), &checkpoint.Checkpoint{Index: 3, Term: 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		header, payload, err := decodeReply(body)
		if err != nil {
			return
		}
		require.Equal(t, body, append(encodeFixed(header), payload...))
		if end, err := (store.Chunk{Start: header.Start, Frames: payload}).Verify(); err == nil {
			require.Equal(t, header.Start.Byte+uint64(len(payload)), end.Byte)
		}
		_, _ = checkpoint.Decode(payload) // Only a panic is a failure.
	})
}
