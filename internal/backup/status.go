package backup

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// job is one of the activities of a Service, in the order in which their failures are reported.
type job int

const (
	jobCheck job = iota
	jobTails
	jobSegments
	jobKeys
	jobDeletion
	jobLease
	jobCatalog
	jobAudit
	jobTailAudit
	jobRepair
	jobArchives
	jobEvictedAudit
	jobRelease
	jobRefill
	jobSeal
	jobEviction
	jobCollection
	jobRestore
	jobCount
)

var jobNames = [jobCount]string{
	"check the object store", "upload a tail object", "upload a segment object", "upload a key object",
	"upload the end of a deleted log", "upload a lease object", "upload the catalog", "replace a lost object", "replace a lost tail object",
	"find the tail objects of damaged records", "copy evicted records to an archive",
	"read the objects of evicted records", "find other copies of a dropped replica's records", "fetch uploaded history",
	"seal segments for their eviction", "evict uploaded records", "delete old objects", "restore a replica",
}

// failureTable has the last result of each job.
type failureTable struct {
	logger *slog.Logger
	mutex  sync.Mutex
	errs   [jobCount]error
}

// recordResult logs only the first of consecutive failures.
func (t *failureTable) recordResult(ctx context.Context, kind job, err error) {
	if ctx.Err() != nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil && t.errs[kind] == nil {
		t.logger.Error("cannot "+jobNames[kind]+"; retrying", "error", err)
	} else if err == nil && t.errs[kind] != nil {
		t.logger.Info("can " + jobNames[kind] + " again")
	}
	t.errs[kind] = err
}

// describeFirst returns the first failure of the jobs from first to last, or "".
func (t *failureTable) describeFirst(first, last job) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for kind := first; kind <= last; kind++ {
		if t.errs[kind] != nil {
			return fmt.Sprintf("cannot %s: %v", jobNames[kind], t.errs[kind])
		}
	}
	return ""
}

// GetStatus describes the logs that the node leads now. It depends on no job, so it is right while they hang.
func (s *Service) GetStatus() *weirv1.NodeBackupStatus {
	status := &weirv1.NodeBackupStatus{
		Node: s.member.Name(), ObjectStore: s.stores.URL, Error: s.failures.describeFirst(jobCheck, jobCatalog),
		CollectionError: s.failures.describeFirst(jobCollection, jobCollection),
		RestoreError:    s.failures.describeFirst(jobRestore, jobRestore), RestoringReplicaCount: uint32(s.restoringCount.Load()),
		RestoredBytes: s.restoredBytes.Load(),
	}
	local := s.member.Node()
	status.EvictionError = s.describeEvictionFailure(local)
	if local != nil {
		for _, log := range s.listDependentLogs(local) {
			if local.Leader(log.ID) == s.member.NodeID() {
				status.DependentLogCount++
			}
		}
	}
	// A rolling upgrade waits for a healthy status, and the backup waits for the upgrade.
	if local == nil || s.member.ClusterVersion() < ids.ClusterVersion4 {
		return status
	}
	if s.stores.URL == "" {
		status.Error, status.IsInTransition = s.describeAbsentStore()
		if status.Error == "" {
			return status
		}
	}
	led := s.listLedLogs(local)
	status.LedLogCount = uint32(len(led))
	for log, state := range led {
		if age, isPending := s.findPendingAge(local, log, state); isPending {
			status.PendingLogCount++
			status.OldestPendingSeconds = max(status.OldestPendingSeconds, age.Seconds())
		}
	}
	s.pendingTimes.keepOnly(led)
	return status
}

// statusInterval is how often a node renews the result of GetRecentStatus.
const statusInterval = 2 * time.Second

type statusSample struct {
	status *weirv1.NodeBackupStatus
	time   time.Time
}

func (s *Service) sampleStatus(ctx context.Context) {
	for timer.Wait(ctx, statusInterval) {
		if local := s.member.Node(); local != nil {
			s.releaseSources(local)
		}
		sample := statusSample{status: s.GetStatus(), time: time.Now()}
		if sample.status.ObjectStore+sample.status.Error+sample.status.RestoreError+sample.status.EvictionError == "" && sample.status.DependentLogCount == 0 {
			sample.status = nil
		}
		s.sample.Store(&sample)
	}
}

// GetRecentStatus is GetStatus without a wait for the disk. It returns nil if the node has nothing to report.
func (s *Service) GetRecentStatus() *weirv1.NodeBackupStatus {
	// A new replica can have skipped its uploaded history since the sample, or before the first.
	refill := s.describeRefill(s.member.Node())
	sample := s.sample.Load()
	if sample == nil && refill != "" {
		return &weirv1.NodeBackupStatus{Node: s.member.Name(), ObjectStore: s.stores.URL, EvictionError: refill}
	} else if sample == nil || sample.status == nil {
		return nil
	}
	status := proto.CloneOf(sample.status)
	status.EvictionError = cmp.Or(status.EvictionError, refill)
	if status.PendingLogCount > 0 {
		status.OldestPendingSeconds += max(time.Since(sample.time)-statusInterval, 0).Seconds()
	}
	return status
}
