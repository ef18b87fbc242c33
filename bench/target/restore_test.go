//go:build linux

package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual"
)

// The log stands for the restored one, and each case falsifies what the probe has recorded before the destruction.
func TestRestoreCheckDetectsEachFault(t *testing.T) {
	virtual.Run(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		const log = "restored"
		c.CreateLogs(3, log)
		var appends []probeAppend
		for index := range 3 {
			key := fmt.Sprint("probe-", index)
			batch := client.Batch{Records: []client.Record{{Value: []byte(key)}}, IdempotencyKey: key}
			result, err := c.Client.AppendBatch(t.Context(), log, batch)
			require.NoError(t, err)
			appends = append(appends, probeAppend{batch: batch, offset: result.Offset})
		}
		unkeyed, err := c.Client.Append(t.Context(), log, client.Record{Value: []byte("forgotten")})
		require.NoError(t, err)
		forgotten := probeAppend{offset: unkeyed.Offset, batch: client.Batch{Records: []client.Record{{}}, IdempotencyKey: "forgotten"}}
		lost := probeAppend{offset: 1000}
		original := probe{log: log, endOffset: 1}
		original.digest, err = original.readLog(t.Context(), c.Client)
		require.NoError(t, err)

		for _, test := range []struct {
			endOffset     uint64
			appends       []probeAppend
			expectedError string
		}{
			{1, []probeAppend{appends[1], appends[2], lost}, ""},
			{2, []probeAppend{appends[2]}, "the records before offset=2 differ"},
			{1, nil, "no append was acknowledged"},
			{1, []probeAppend{{batch: appends[1].batch, offset: 2}}, "offset=2 has another record"},
			{1, []probeAppend{lost, appends[2]}, "an earlier append is not"},
			{1, []probeAppend{forgotten}, "the repeat of offset=3"},
		} {
			p := probe{log: log, endOffset: test.endOffset, digest: original.digest, appends: test.appends}
			if err := p.checkRestoredLog(t.Context(), c.Client); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		}
	})
}

func TestRestoreMustLoseAtMostTenSecondsAndCompareRecords(t *testing.T) {
	require.NoError(t, (&restoreResult{MaxLossAge: 10 * time.Second, CheckedCount: 1}).checkPromises())
	require.ErrorContains(t, (&restoreResult{MaxLossAge: 11 * time.Second, CheckedCount: 1}).checkPromises(), "lost the last 11s")
	require.ErrorContains(t, (&restoreResult{}).checkPromises(), "no record")
}
