package seeded

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/virtual"
)

// storeFaultPeriod is how long one kind of fault of the object store lasts.
const storeFaultPeriod = 3 * time.Second

// startStoreFaults makes the object store fail in changing ways, beside the actions.
func (s *scenario) startStoreFaults(seed uint64) (end func()) {
	if s.ObjectStore == nil {
		return func() {}
	}
	s.ObjectStore.SetFault(func(writer http.ResponseWriter, request *http.Request, upstream http.Handler) {
		drawElement(rand.New(rand.NewPCG(seed, uint64(s.getTime()/storeFaultPeriod))),
			storetest.Forward, storetest.Forward, storetest.Forward, storetest.Forward, storetest.Forward, storetest.Hang,
			storetest.LoseResponse, storetest.CorruptRequest, storetest.Reject(http.StatusServiceUnavailable, "SlowDown"),
		)(writer, request, upstream)
	})
	return func() { s.ObjectStore.SetFault(storetest.Forward) }
}

// checkBackup restores each log under another name, and compares the copy with it. The clients must have stopped.
func (s *scenario) checkBackup() {
	if s.ObjectStore == nil {
		return
	}
	admin := s.members[0].Admin
	s.WaitUntil("the cluster has a backup", func(ctx context.Context) error {
		status, err := admin.GetBackupStatus(ctx, &weirv1.GetBackupStatusRequest{})
		if err == nil && (!status.Enabled || status.PendingLogCount > 0) {
			err = fmt.Errorf("status=%v", status)
		}
		return err
	})
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	verification, err := admin.VerifyBackup(ctx, &weirv1.VerifyBackupRequest{})
	require.NoError(s.t, err)
	require.Empty(s.t, verification.Failures)
	for _, log := range s.logs {
		name := log.name + "-copy"
		_, err := admin.Restore(ctx, &weirv1.RestoreRequest{ObjectStore: virtual.ObjectStoreURL, Log: log.name, NewName: name, Confirm: true})
		require.NoError(s.t, err)
		// Retention goes on in both, so the copy is read first, and may have more.
		copied := s.readRetained(ctx, name)
		original := s.readRetained(ctx, log.name)
		if log.hasAgeLimit() && log.mayTrim() {
			original = original[len(original)-min(len(original), len(copied)):]
		}
		require.GreaterOrEqual(s.t, len(copied), len(original), "records in the copy of %s", log.name)
		require.Equal(s.t, original, copied[len(copied)-len(original):], "copy of %s", log.name)
	}
}

func (s *scenario) readRetained(ctx context.Context, log string) (records []string) {
	require.NoError(s.t, virtual.Retry(ctx, time.Minute, func(ctx context.Context) error {
		records = []string{}
		description, err := s.members[0].Admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
		page := client.Page{NextOffset: description.GetFirstOffset()}
		for isFirst := true; err == nil && (isFirst || len(page.Records) > 0); isFirst = false {
			page, err = s.Client.Read(ctx, log, client.AtOffset(page.NextOffset), 10_000)
			for _, record := range page.Records {
				records = append(records, fmt.Sprintf("%d %d %x %x", record.Offset, record.Timestamp.UnixNano(), record.Key, record.Value))
			}
		}
		return err
	}))
	return records
}
