package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

// A scan of the log up to the damage would take five seconds.
func TestDamagedRecordIsReadAndRepairedWithoutAScan(t *testing.T) {
	const log, recordCount, valueBytes = "payments", 200, 100_000
	Run(t, Options{}, func(t *testing.T, c *Cluster) {
		c.CreateLogs(3, log)
		var value []byte
		for offset := range recordCount {
			value = fmt.Appendf(nil, "%-*d", valueBytes, offset)
			_, err := c.Client.Append(t.Context(), log, client.Record{Value: value})
			require.NoError(t, err)
		}
		leader := c.FindLeader(log)
		c.DamageValue(leader, value)
		speed := disk.DefaultSpeed
		speed.BytesPerSecond = recordCount * valueBytes / 5
		leader.Disk.SetSpeed(speed)

		startTime := time.Now()
		response, err := leader.Logs.Read(t.Context(), &weirv1.ReadRequest{Log: log, From: new(uint64(recordCount - 1))})
		require.NoError(t, err)
		require.Equal(t, value, response.Records[0].Value)
		require.Less(t, time.Since(startTime), time.Second)
		time.Sleep(time.Second - time.Since(startTime))
		path, _ := leader.FindStoredValue(value)
		require.NotEmpty(t, path, "the record is not repaired")
	})
}
