package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/framing"
)

func TestEncoderNeverReadsMemoryThatTheApplicationMayReuse(t *testing.T) {
	var attempts []unsentAttempt
	var totalBytes int
	var expectedSkipped, skipped []uint64
	expectedValues := map[uint64][]byte{}
	values := map[uint64][]byte{}
	for id := range uint64(200) {
		value := bytes.Repeat([]byte{byte(id)}, int(1+id*id*id/50))
		pending := &pendingAppend{batch: Batch{Records: []Record{{Value: value}}}, state: appendState(id % 4)}
		pending.bufferBytes = int64(len(value)) + fieldOverheadBytes + appendOverheadBytes
		attempts, totalBytes = append(attempts, unsentAttempt{pending: pending, requestID: id}), totalBytes+estimateEncodedBytes(pending)
		if pending.isSettled() {
			expectedSkipped = append(expectedSkipped, id)
		} else {
			expectedValues[id] = bytes.Clone(value)
		}
		if pending.state == stateOrphaned {
			expectedValues[id] = nil
		}
		if pending.state != stateActive {
			pending.releaseBatch()
			clear(value)
		}
	}
	lastID := -1
	skip := func(requestID uint64) { skipped = append(skipped, requestID) }
	send := func(batch *encodedBatch) error {
		var request weirv1.AppendStreamRequest
		require.NoError(t, request.UnmarshalVT((*batch)[framing.HeaderBytes:]))
		require.True(t, len(request.Appends) == 1 || request.SizeVT() <= batchBytes)
		for _, decoded := range request.Appends {
			require.Greater(t, int(decoded.RequestId), lastID)
			values[decoded.RequestId], lastID = decoded.Records[0].Value, int(decoded.RequestId)
		}
		return nil
	}
	require.NoError(t, new(batchEncoder).sendAttempts(attempts, totalBytes, send, skip))
	require.Equal(t, expectedSkipped, skipped)
	require.Equal(t, expectedValues, values)
}
