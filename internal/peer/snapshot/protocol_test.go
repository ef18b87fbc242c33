package snapshot

import (
	"math"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/checkpoint"
	"github.com/saltmarsh/weir/internal/peer/transfer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

func TestMalformedRequestClosesItsStream(t *testing.T) {
	leader, _, receiver := startCluster(t, nodeSetup{})
	newLogWriter(testLog).appendRecords(10, 1024, leader)
	valid := transfer.Encode(transfer.PullRequest{Kind: transfer.RequestPull, Log: testLog})
	catalogBody := transfer.Encode(catalogRequest{Kind: transfer.RequestCatalog})
	for name, body := range map[string][]byte{
		"empty": nil, "truncated": valid[:len(valid)-1], "trailing bytes": append(valid, 0),
		"unknown version": transfer.Encode(transfer.PullRequest{Kind: transfer.RequestPull + 1, Log: testLog}),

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
		"truncated header":    {byte(transfer.ReplyChunk)},
		"unknown kind":        transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyFailed + 1}),
		"corrupt chunk":       transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyChunk, ChunkBytes: uint32(len(frame))}),
		"oversized chunk":     transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyChunk, ChunkBytes: math.MaxUint32}),
		"empty checkpoint":    transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyResult}),
		"garbled checkpoint":  append(transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyResult}), 1, 2, 3),
		"invalid store state": checkpoint.Append(transfer.Encode(transfer.ReplyHeader{Kind: transfer.ReplyResult}), &uncovered),
	} {
		t.Run(name, func(t *testing.T) {
			var script sync.WaitGroup
			t.Cleanup(script.Wait)
			leader, follower, receiver := startCluster(t, nodeSetup{})
			newLogWriter(testLog).appendRecords(10, 1024, leader)
			follower.Close()
			follower.endpoint.Close()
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
