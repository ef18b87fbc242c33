package backup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestLostOrDamagedTailIsReplaced(t *testing.T) {
	for name, change := range map[string]func(c *virtual.Cluster, key string, content []byte){
		"damaged": func(c *virtual.Cluster, key string, content []byte) {
			content[100] ^= 1
			c.ObjectStore.SetObject(key, content)
		},
		"lost with a restart": func(c *virtual.Cluster, key string, _ []byte) {
			c.ObjectStore.SetObject(key, nil)
			for _, node := range c.Nodes {
				node.Kill()
				node.Start()
			}
		},
		"lost with its node": func(c *virtual.Cluster, key string, _ []byte) {
			c.ObjectStore.SetObject(key, nil)
			c.FindLeader("log").Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBackup(t, virtual.Options{}, func(t *testing.T, c *virtual.Cluster) {
				c.CreateLogs(3, "log")
				for round := range 2 {
					appendValues(t, c, "log", round*10, round*10+10, 100)
					verifyBackup(t, c)
				}
				tails := selectObjects(c, "/tails/")
				key := slices.Max(slices.Collect(maps.Keys(tails)))
				change(c, key, slices.Clone(tails[key]))
				appendValues(t, c, "log", 20, 30, 100)
				time.Sleep(2 * time.Minute)
				c.Destroy()
				successor := c.StartSuccessor()
				restore(t, successor, &weirv1.RestoreRequest{})
				require.Len(t, readValues(t, successor, "log"), 30)
			})
		})
	}
}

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
		require.Empty(t, verification.Failures)
	})
}

func TestLostTailIsReplacedWhileTheHistoryIsCopied(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendValues(t, c, "log", 0, 10, 100)
		verifyBackup(t, c)
		injectFault(c, "/segments/", rejectWrites)
		restore(t, c, &weirv1.RestoreRequest{Log: "log", NewName: "restored"})
		time.Sleep(maxLoss)
		formerTails := selectObjects(c, "/tails/")
		appendValues(t, c, "restored", 10, 20, 100)
		time.Sleep(maxLoss)
		for key := range selectObjects(c, "/tails/") {
			if formerTails[key] == nil {
				c.ObjectStore.SetObject(key, nil)
			}
		}
		appendValues(t, c, "restored", 20, 30, 100)
		time.Sleep(time.Minute)
		restore(t, c, &weirv1.RestoreRequest{Log: "restored", NewName: "copy"})
		require.Len(t, readValues(t, c, "copy"), 30)
	})
}
