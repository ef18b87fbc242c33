package backup

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/knownbug"
	"github.com/saltmarsh/weir/test/virtual"
)

func TestSegmentObjectOfAFailedUploadIsCollected(t *testing.T) {
	runWithEviction(t, virtual.Options{NodeCount: 1}, 0, func(t *testing.T, c *virtual.Cluster) {
		c.CreateLogs(1, "log")
		verifyBackup(t, c)
		c.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
			fault := storetest.Fault(storetest.Forward)
			if strings.Contains(request.URL.Path, "/segments/") {
				fault = storetest.RejectAfterEffect(http.StatusServiceUnavailable, "SlowDown")
			}
			fault(writer, request, upstream)
		})
		appendHistory(t, c, "log", 1)
		time.Sleep(30 * time.Second)
		directory := formatSegmentDirectory(t, c, "log")
		unrecorded := selectObjects(c, directory)
		require.NotEmpty(t, unrecorded)
		appendHistory(t, c, "log", 1)
		c.ObjectStore.SetFault(storetest.Forward)
		time.Sleep(time.Minute)
		collectAfter(c, 8*24*time.Hour+bucket.SegmentAge)
		verifyBackup(t, c)
		require.Len(t, readRecords(t, c, "log"), 2*roundRecordCount)
		remaining := selectObjects(c, directory)
		knownbug.ExpectFailure(t, "orphan-objects", func(check require.TestingT) {
			for name := range unrecorded {
				_, isKept := remaining[name]
				require.False(check, isKept, "a later object has all records of %s", name)
			}
		})
	})
}
