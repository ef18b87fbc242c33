package backup

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestRestoreBelowVersion5RefusesOnlyCountedCursorDeletions(t *testing.T) {
	for _, sourceVersion := range []ids.ClusterVersion{ids.ClusterVersion4, ids.ClusterVersion5} {
		t.Run(fmt.Sprint(sourceVersion), func(t *testing.T) {
			var versionLimit atomic.Uint32
			versionLimit.Store(uint32(sourceVersion))
			options := virtual.Options{NodeCount: 1, GetVersionLimit: func() ids.ClusterVersion { return ids.ClusterVersion(versionLimit.Load()) }}
			runWithBackup(t, options, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(1, "log")
				appendValues(t, c, "log", 0, 10, 100)
				require.NoError(t, c.Client.SetCursor(t.Context(), "log", "consumer", 7))
				require.NoError(t, c.Client.DeleteCursor(t.Context(), "log", "consumer"))
				time.Sleep(maxLoss)
				verifyBackup(t, c)
				c.Destroy()
				versionLimit.Store(uint32(ids.ClusterVersion4))
				response, err := tryRestore(t, c.StartSuccessor(), &weirv1.RestoreRequest{})
				require.NoError(t, err)
				if sourceVersion == ids.ClusterVersion4 {
					require.Zero(t, response.FailureCount)
					require.EqualValues(t, 10, response.Logs[0].NextOffset)
				} else {
					require.EqualValues(t, 1, response.FailureCount)
					require.Contains(t, response.String(), "needs cluster version 5")
				}
			})
		})
	}
}
