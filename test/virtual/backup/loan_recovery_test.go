package backup

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRecoveryFromAReplicaOnLoanFetchesItsHistoryFromTheBackup(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 4}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(3, "log")
		// The last round is only in tail objects.
		appendHistory(t, c, "log", 4)
		replicas := c.FindReplicas("log")
		survivor := c.ListOthers(replicas...)[0]
		replicas[2].Stop()
		c.WaitUntil("the replica on loan has a tail", func(context.Context) error {
			if !slices.ContainsFunc(describeLog(t, c, "log").Replicas, func(replica *weirv1.ReplicaStatus) bool {
				return replica.Node == survivor.Name && replica.MissingHistoryBytes > 0
			}) {
				return errors.New("it lacks no history")
			}
			return nil
		})
		appendValues(t, c, "log", 0, 3, 100)
		expected := readRecords(t, c, "log")
		time.Sleep(maxLoss)
		replicas[0].Stop()
		replicas[1].Stop()
		for _, name := range []string{"_catalog", "log"} {
			time.Sleep(maxLoss)
			_, err := survivor.Admin.RecoverLog(t.Context(), &weirv1.RecoverLogRequest{Log: name, Confirm: true})
			require.NoError(t, err)
		}
		c.Client = c.NewClient("reader")
		require.Equal(t, expected, readRecords(t, c, "log"))
	})
}
