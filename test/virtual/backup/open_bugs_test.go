package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLostKeyObjectIsUploadedAgain(t *testing.T) {
	runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
		storeTrimmedKeys(t, c)
		verifyBackup(t, c)
		keyObjects := selectObjects(c, "/keys/")
		require.NotEmpty(t, keyObjects)
		for name := range keyObjects {
			c.ObjectStore.SetObject(name, nil)
		}
		time.Sleep(5 * time.Minute)
		verification, err := c.Admin().VerifyBackup(t.Context(), &weirv1.VerifyBackupRequest{})
		require.NoError(t, err)
		knownbug.ExpectFailure(t, "lost-key-object", func(t require.TestingT) { require.Empty(t, verification.Failures) })
	})
}

func TestMoveEndsWhileTheStoreIsDown(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 2}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		require.NotEmpty(t, listSegmentObjects(t, c, "log"))
		c.ObjectStore.SetFault(storetest.Reject(http.StatusServiceUnavailable, "SlowDown"))
		from := c.FindLeader("log")
		to := c.ListOthers(from)[0]
		_, err := c.Admin().MoveReplica(t.Context(), &weirv1.MoveReplicaRequest{Log: "log", FromNode: from.Name, ToNode: to.Name})
		require.NoError(t, err)
		checkMove := func(context.Context) error {
			if names := virtual.ListNames(c.ListReplicas(describeLog(t, c, "log"))...); !slices.Equal(names, []string{to.Name}) {
				return fmt.Errorf("replicas=%v", names)
			}
			return nil
		}
		err = virtual.Retry(t.Context(), time.Minute, checkMove)
		knownbug.ExpectFailure(t, "moves-need-store", func(t require.TestingT) { require.NoError(t, err) })
		c.ObjectStore.SetFault(storetest.Forward)
		c.WaitUntil("the move has ended", checkMove)
	})
}
