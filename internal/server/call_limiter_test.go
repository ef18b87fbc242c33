package server

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/test/virtual/bubble"
)

func TestEachClassOfCallersHasItsOwnLimit(t *testing.T) {
	limiter := newCallLimiter(nil, 128<<20)
	for class := range security.ClassCount {
		for range limiter.limits[class] {
			require.NoError(t, limiter.beginCall(nil, security.Caller{}, class, 1))
		}
		requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_BUSY, limiter.beginCall(nil, security.Caller{}, class, 1))
		limiter.endCall(class, 1)
		require.NoError(t, limiter.beginCall(nil, security.Caller{}, class, 1))
	}
}

func TestJSONElementsAreCountedAndCharged(t *testing.T) {
	budget := newRequestBudget(1 << 20)
	reserveRecords := func(recordCount int) (int64, error) {
		records := `{}` + strings.Repeat(`,{"key":"","value":""}`, recordCount-1)
		return budget.reserveForJSON([]byte(`{"records":[` + records + `]}`))
	}
	_, err := reserveRecords(weirv1.MaxRequestElements + 1)
	requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_INVALID, err)
	reservedBytes, err := reserveRecords(weirv1.MaxRequestElements)
	require.NoError(t, err)
	_, err = reserveRecords(10_000)
	requireErrorCode(t, weirv1.ErrorCode_ERROR_CODE_BUSY, err)
	_, err = reserveRecords(100)
	require.NoError(t, err)
	budget.release(reservedBytes)
	_, err = reserveRecords(10_000)
	require.NoError(t, err)
}

// v0.1.0 accepted such a record.
func TestRecordWithMoreHeadersThanTheLimitIsReadable(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		const headerCount = 500_000
		f := newFixture(t)
		var stored record.Stored
		for range headerCount {
			stored.Headers.Add("", nil)
		}
		f.mutex.Lock()
		f.records = append(f.records, stored)
		f.mutex.Unlock()
		for _, member := range []*fakeMember{f.members[1], f.members[2]} {
			response, err := member.client.Read(t.Context(), &weirv1.ReadRequest{Log: testLogName})
			require.NoError(t, err)
			require.Len(t, response.Records[0].Headers, headerCount)
		}
	})
}

func TestUnreadAppendResultsStopAtTheResponseBudget(t *testing.T) {
	bubble.RunParallel(t, func(t *testing.T) {
		f := newFixture(t)
		logs := f.members[1].server.logs
		stream := &appendStream{service: logs}
		resultCount := int(largeResponseFactor*logs.responses.limitBytes/resultBytes) + 1
		stream.CompleteAppends(make([]node.AppendResult, resultCount))
		require.False(t, stream.hasResponseBudget())
		require.True(t, (&appendStream{service: logs}).hasResponseBudget())
		stream.discardResults()
		stream.CompleteAppends(make([]node.AppendResult, 1))
		require.Zero(t, logs.responses.usedBytes.Load())
	})
}
