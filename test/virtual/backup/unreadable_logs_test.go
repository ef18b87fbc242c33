package backup

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// Retention waits for segment objects, so a log without them fills the disk.
func TestUnreadableLogsDelayNoSegmentObjectOfOtherLogs(t *testing.T) {
	runWithBackup(t, virtual.Options{NodeCount: 1}, func(t *testing.T, c *virtual.Cluster) {
		const retention = 6 * time.Minute
		var damagedLogs, intactLogs []string
		for number := range 20 {
			damagedLogs, intactLogs = append(damagedLogs, fmt.Sprint("damaged-", number)), append(intactLogs, fmt.Sprint("intact-", number))
		}
		logs := slices.Concat(damagedLogs, intactLogs)
		_, err := c.Admin().CreateLogs(t.Context(), &weirv1.CreateLogsRequest{
			Names: logs, ReplicaCount: 1, Settings: &weirv1.LogSettings{RetentionMs: uint64(retention.Milliseconds())},
		})
		require.NoError(t, err)
		for _, log := range logs {
			appendValues(t, c, log, 0, 3, 5000)
		}
		verifyBackup(t, c)
		dueTime := time.Now().Add(retention / 2)
		// No object can repair the damage for now.
		c.ObjectStore.SetFault(rejectTailReads)
		for _, log := range damagedLogs {
			c.DamageValue(c.Nodes[0], []byte(createValue(log, 0, 100)))
		}

		time.Sleep(time.Until(dueTime) + maxLoss)
		for _, log := range intactLogs {
			require.NotEmpty(t, selectObjects(c, formatSegmentDirectory(t, c, log)), "log=%s has no segment object", log)
		}
		for range 20 {
			require.Contains(t, getStatus(t, c).String(), "cannot upload a segment object")
			time.Sleep(time.Second)
		}

		time.Sleep(2 * retention)
		require.NotZero(t, describeLog(t, c, intactLogs[0]).FirstOffset)
		require.Zero(t, describeLog(t, c, damagedLogs[0]).FirstOffset)

		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		require.NotContains(t, getStatus(t, c).String(), "cannot")
		for _, log := range damagedLogs {
			require.NotZero(t, describeLog(t, c, log).FirstOffset, "log=%s", log)
		}
	})
}

func rejectTailReads(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
	if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/tails/") {
		storetest.Reject(http.StatusForbidden, "AccessDenied")(writer, request, upstream)
	} else {
		storetest.Forward(writer, request, upstream)
	}
}

func TestDamageOfTheOnlyReplicaIsRepairedFromObjects(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 2)
		appendValues(t, c, "log", 0, 3, 5000)
		verifyBackup(t, c)
		expected := readRecords(t, c, "log")
		// A segment object has the first, and only a tail object has the second.
		for _, index := range []int{20, 101} {
			c.DamageValue(c.Nodes[0], expected[index].Value[:100])
		}
		require.Error(t, c.CompareReplicas(t.Context()))
		c.WaitUntil("the damage is repaired", c.CompareReplicas)
		c.ObjectStore.SetFault(storetest.Hang)
		require.Equal(t, expected, readRecords(t, c, "log"))
	})
}

func TestAuditReplacesLostAndDamagedSegmentObjects(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, keepAllBytes, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		appendHistory(t, c, "log", 3)
		keys := listSegmentObjects(t, c, "log")
		collectAfter(c, 24*time.Hour)
		require.Empty(t, selectObjects(c, "/tails/"))
		c.ObjectStore.SetObject(keys[0], nil)
		c.ObjectStore.SetObject(keys[len(keys)-1], nil)
		time.Sleep(3 * time.Minute)
		verifyBackup(t, c)

		// Whichever segment the audit draws, its object is damaged.
		for key, content := range selectObjects(c, formatSegmentDirectory(t, c, "log")) {
			for index := 100; index < len(content)*3/4; index += 20 {
				content[index] ^= 1
			}
			c.ObjectStore.SetObject(key, content)
		}
		objectCount := len(listSegmentObjects(t, c, "log"))
		time.Sleep(3 * time.Minute)
		require.Greater(t, len(listSegmentObjects(t, c, "log")), objectCount)
	})
}
