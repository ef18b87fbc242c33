package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRequestedTrimWaitsForTheBackupAndLetsItsObjectsExpire(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		createLog(t, c, "log", nil)
		appendBatches := func(count int) {
			for number := range count {
				record := client.Record{Value: []byte(createValue("log", number, 4000))}
				_, err := c.Client.AppendBatch(t.Context(), "log", client.Batch{Records: []client.Record{record, record}})
				require.NoError(t, err)
			}
		}
		trimLog := func(offset uint64) error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for {
				// The controller moves leaders after the restores have added logs.
				_, err := c.FindLeader("log").Admin.TrimLog(ctx, &weirv1.TrimLogRequest{Name: "log", BeforeOffset: offset})
				if weirv1.ExtractError(err).GetCode() != weirv1.ErrorCode_ERROR_CODE_NOT_LEADER {
					return err
				}
			}
		}
		verifyBackup(t, c)
		appendBatches(50)
		time.Sleep(maxLoss)
		completeValues, completeTime := readValues(t, c, "log"), time.Now()

		c.ObjectStore.SetFault(rejectWrites)
		require.Error(t, trimLog(95))
		require.Equal(t, completeValues, readValues(t, c, "log"))
		c.ObjectStore.SetFault(storetest.Forward)
		require.NoError(t, trimLog(95))
		require.Len(t, readValues(t, c, "log"), 5)
		time.Sleep(maxLoss)
		verifyBackup(t, c)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "earlier", ToTimeUnixNanos: completeTime.UnixNano()})
		require.Equal(t, completeValues, readValues(t, c, "earlier"))
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "latest"})
		require.Equal(t, readValues(t, c, "log"), readValues(t, c, "latest"))

		directory := formatSegmentDirectory(t, c, "log")
		formerObjects := selectObjects(c, directory)
		for _, offset := range []uint64{195, 295} {
			appendBatches(50)
			require.NoError(t, trimLog(offset))
		}
		collectAfter(c, 60*24*time.Hour)
		require.NotEmpty(t, formerObjects)
		for name := range formerObjects {
			require.NotContains(t, selectObjects(c, directory), name)
		}
		verifyBackup(t, c)
	})
}
