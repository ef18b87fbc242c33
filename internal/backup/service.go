package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/collector"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/cluster"
	"github.com/saltmarsh/weir/internal/core/budget"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	// tailInterval leaves as much again for the upload, so that a lost cluster loses at most 10 s of records.
	tailInterval = 5 * time.Second
	// pollInterval is how often a node looks for its cluster, and for logs to restore.
	pollInterval = 500 * time.Millisecond
	// checkInterval is how often a node checks that its URL still reaches the cluster's store.
	checkInterval = time.Minute
)

// Service is the backup of one node.
type Service struct {
	member      *cluster.Cluster
	stores      *StoreOpener
	logger      *slog.Logger
	budgetBytes int64

	// bucket is nil unless the last check of the store has passed.
	bucket atomic.Pointer[bucket.Bucket]
	// unprobedBucket is nil unless the store has passed all of that check but the probe's writes, which a full store fails.
	unprobedBucket atomic.Pointer[bucket.Bucket]
	// store is set once, and counts the requests.
	store    atomic.Pointer[objectstore.Store]
	isProbed bool
	progress progressTable
	tiering  *Tiering
	memory   objectMemory
	// evictionRequests starts the next eviction early.
	evictionRequests chan struct{}
	// isCatchingUp means that the last round of tail objects has had frames to read from the disk.
	isCatchingUp atomic.Bool
	// repairRequests is the set of the logs whose objects the audit must all read next.
	repairRequests sync.Map
	// tailRepairs is the set of the logs that need repeatTails.
	tailRepairs sync.Map
	ownTails    ownTailQueue
	// segmentRequests wakes the goroutines that upload segment objects.
	segmentRequests chan struct{}
	failures        failureTable
	sample          atomic.Pointer[statusSample]
	pendingTimes    pendingTimeCache
	// mustUploadCatalog requests a catalog object although the catalog has not changed.
	mustUploadCatalog atomic.Bool
	absentStore       absentStoreState

	origins        originTable
	restoringCount atomic.Int64
	restoredBytes  atomic.Uint64
}

// New returns the backup of the node that member runs, which has memoryLimit.
func New(member *cluster.Cluster, stores *StoreOpener, memoryLimit int64, logger *slog.Logger) *Service {
	return &Service{
		member: member, stores: stores, logger: logger, budgetBytes: budget.Backup.ComputeBytes(memoryLimit),
		progress: progressTable{logs: map[ids.LogID]*logProgress{}}, segmentRequests: make(chan struct{}, segmentWorkerCount),
		memory:   newObjectMemory(budget.Backup.ComputeBytes(memoryLimit)),
		failures: failureTable{logger: logger}, origins: newOriginTable(), evictionRequests: make(chan struct{}, 1),
	}
}

// Run uploads and restores until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(func() { s.connectNode(ctx) })
	jobs.Go(func() { (&restorer{Service: s}).restoreReplicas(ctx) })
	jobs.Go(func() { s.sampleStatus(ctx) })
	jobs.Go(func() { s.finishClosingLogs(ctx) })
	jobs.Go(func() { s.repeatLocalJob(ctx, jobRelease, pollInterval, (&releaser{Service: s}).releaseHeldStores) })
	jobs.Go(func() { s.repeatLocalJob(ctx, jobRefill, refillInterval, s.refillHistory) })
	if s.stores.URL == "" {
		jobs.Go(func() { s.watchOtherNodes(ctx) })
	} else {
		jobs.Go(func() { s.watchStore(ctx) })
		jobs.Go(func() {
			s.repeatJobOnRequest(ctx, jobTails, tailInterval, s.tiering.tailRequests.requests, s.newTailUploader())
		})
		jobs.Go(func() { s.repeatJob(ctx, jobKeys, tailInterval, s.newKeyUploader()) })
		jobs.Go(func() { s.repeatJob(ctx, jobCatalog, tailInterval, s.newCatalogUploader()) })
		jobs.Go(func() { s.repeatJob(ctx, jobLease, tailInterval, s.newLeaseUploader()) })
		jobs.Go(func() { s.repeatLocalJob(ctx, jobCollection, pollInterval, s.newCollection()) })
		jobs.Go(func() { s.repeatJob(ctx, jobTailAudit, tailInterval, s.newTailAudit()) })
		jobs.Go(func() { s.repeatJob(ctx, jobAudit, tailInterval, s.newAudit()) })
		jobs.Go(func() { s.repeatJob(ctx, jobRepair, tailInterval, s.loadTailRanges) })
		jobs.Go(func() { s.repeatJob(ctx, jobArchives, tailInterval, s.fillArchives) })
		jobs.Go(func() { s.repeatJobOnRequest(ctx, jobEviction, tailInterval, s.evictionRequests, s.evictHistory) })
		jobs.Go(func() { s.repeatJob(ctx, jobEvictedAudit, tailInterval, s.newEvictedAudit()) })
		jobs.Go(func() { s.repeatJob(ctx, jobSeal, pressureInterval, (&diskReliever{Service: s}).relieveDisk) })
		for range segmentWorkerCount {
			jobs.Go(func() { s.uploadSegments(ctx) })
		}
	}
	jobs.Wait()
	s.origins.closeStores()
	if store := s.store.Load(); store != nil {
		(*store).Close()
	}
}

// connectNode gives each node of the process its key backup.
func (s *Service) connectNode(ctx context.Context) {
	for delay := time.Duration(0); timer.Wait(ctx, delay); delay = pollInterval {
		if local := s.member.Node(); local != nil {
			local.SetKeyBackup(s)
		}
	}
}

// repeatLocalJob is repeatJob for a job that also makes progress without the store.
func (s *Service) repeatLocalJob(ctx context.Context, kind job, interval time.Duration, run func(context.Context, *node.Node) error) {
	for timer.Wait(ctx, interval) {
		if local := s.member.Node(); local != nil {
			s.failures.recordResult(ctx, kind, run(ctx, local))
		}
	}
}

// repeatJob starts run every interval, while the store is usable.
func (s *Service) repeatJob(ctx context.Context, kind job, interval time.Duration, run func(context.Context, *bucket.Bucket) error) {
	s.repeatJobOnRequest(ctx, kind, interval, nil, run)
}

// repeatJobOnRequest is repeatJob, but an element of requests ends the interval early.
func (s *Service) repeatJobOnRequest(
	ctx context.Context, kind job, interval time.Duration, requests <-chan struct{}, run func(context.Context, *bucket.Bucket) error,
) {
	for ctx.Err() == nil {
		delay := pollInterval
		if target := s.bucket.Load(); target != nil {
			startTime := time.Now()
			s.failures.recordResult(ctx, kind, run(ctx, target))
			delay = interval - time.Since(startTime)
		}
		select {
		case <-time.After(delay):
		case <-requests:
		case <-ctx.Done():
		}
	}
}

func (s *Service) isCatalogLeader() bool {
	local := s.member.Node()
	return local != nil && local.Leader(ids.CatalogLog) == s.member.NodeID()
}

// newCollection returns a job that deletes objects while the node leads the catalog.
func (s *Service) newCollection() func(context.Context, *node.Node) error {
	objects := collector.New(s.stores.RestoreWindow, s.findFirstOffset)
	var passTime time.Time
	var err error
	return func(ctx context.Context, _ *node.Node) error {
		target := cmp.Or(s.bucket.Load(), s.unprobedBucket.Load())
		if !s.isCatalogLeader() {
			objects, passTime, err = collector.New(s.stores.RestoreWindow, s.findFirstOffset), time.Time{}, nil
		} else if target != nil && time.Since(passTime) >= collector.Interval {
			passTime, err = time.Now(), objects.Collect(ctx, target, s.member.Catalog())
			// A restore tells the histories of a copy by the time of the cluster's own last catalog object.
			if errors.Is(err, collector.ErrReplaced) {
				s.mustUploadCatalog.Store(true)
			}
		}
		return err
	}
}

// findFirstOffset returns that of the first voter of log that answers.
func (s *Service) findFirstOffset(ctx context.Context, log *catalog.Log) (uint64, error) {
	errs := []error{fmt.Errorf("no voter of log %q reports its first offset", log.Name)}
	for _, voter := range log.Voters {
		connection, err := s.member.Connection(voter.Node())
		var response *weirv1.GetNodeStatusResponse
		if err == nil {
			callContext, cancel := context.WithTimeout(ctx, tailInterval)
			response, err = weirv1.NewAdminServiceClient(connection).GetNodeStatus(callContext, &weirv1.GetNodeStatusRequest{LogIds: []uint64{uint64(log.ID)}})
			cancel()
		}
		for _, replica := range response.GetReplicas() {
			if replica.ReplicaId == uint64(voter) && replica.NextOffset > 0 {
				return replica.FirstOffset, nil
			}
		}
		errs = append(errs, err)
	}
	return 0, errors.Join(errs...)
}

// watchStore sets s.bucket. A store that merely does not answer stays in use, since each upload shows that by itself.
func (s *Service) watchStore(ctx context.Context) {
	for delay := time.Duration(0); timer.Wait(ctx, delay); {
		delay = pollInterval
		if !s.member.Ready() || s.member.ClusterVersion() < ids.ClusterVersion4 {
			continue
		}
		err := s.checkStore(ctx)
		s.tiering.storeLoss.recordCheck(err, s.unprobedBucket.Load() != nil)
		if err != nil && errors.Is(err, objectstore.ErrUnknown) && s.bucket.Load() != nil {
			delay = tailInterval
			continue
		}
		s.failures.recordResult(ctx, jobCheck, err)
		delay = checkInterval
		if err != nil {
			s.bucket.Store(nil)
			delay = tailInterval
		}
	}
}

// checkStore writes nothing to a store of another identity, or with another key.
func (s *Service) checkStore(ctx context.Context) error {
	var unprobed *bucket.Bucket
	defer func() { s.unprobedBucket.Store(unprobed) }()
	state := s.member.Catalog()
	store, err := s.getStore(ctx, state)
	if err != nil {
		return err
	}
	identity, err := objectstore.ReadIdentity(ctx, store)
	if errors.Is(err, objectstore.ErrNotFound) && state.ObjectStore == "" {
		identity, err = objectstore.CreateIdentity(ctx, store)
	} else if errors.Is(err, objectstore.ErrNotFound) {
		return s.newWrongStoreError("no identity", state)
	}
	if err != nil {
		return err
	} else if state.ObjectStore != "" && state.ObjectStore != identity.String() {
		return s.newWrongStoreError("the identity "+identity.String(), state)
	} else if target := s.bucket.Load(); target != nil && target.ClusterID() == state.ClusterID && state.ObjectStore != "" {
		return nil
	}
	target := bucket.New(store, s.stores.getEnvelopeOptions(), state.ClusterID)
	markerErr := target.CheckMarker(ctx)
	if markerErr != nil && (!errors.Is(markerErr, objectstore.ErrNotFound) || state.ObjectStore != "") {
		return fmt.Errorf("open the backup of cluster %s: %w", state.ClusterID, markerErr)
	}
	if !s.isProbed {
		if err := objectstore.Probe(ctx, store); err != nil {
			if state.ObjectStore != "" && !errors.Is(err, objectstore.ErrUnsupported) {
				unprobed = target
			}
			return err
		}
		s.isProbed = true
	}
	if state.ObjectStore == "" {
		if err := s.beginBackup(ctx, target, "", identity.String()); err != nil {
			return err
		}
	}
	s.bucket.Store(target)
	s.logger.Info("uploading to the object store", "url", s.stores.URL, "identity", identity, "encrypted", s.stores.Keyring != nil)
	return nil
}

func (s *Service) getStore(ctx context.Context, state *catalog.State) (objectstore.Store, error) {
	if store := s.store.Load(); store != nil {
		return *store, nil
	}
	access := objectstore.ReadWrite
	if state.ObjectStore == "" {
		access = objectstore.Create
	}
	store, err := s.stores.openStore(ctx, s.stores.URL, access)
	if err != nil {
		return nil, err
	} else if !s.store.CompareAndSwap(nil, &store) {
		store.Close() // A read has opened it meanwhile.
	}
	return *s.store.Load(), nil
}

// beginBackup replaces formerIdentity in the catalog with identity, unless another node has.
func (s *Service) beginBackup(ctx context.Context, target *bucket.Bucket, formerIdentity, identity string) error {
	if err := target.PutMarker(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tailInterval)
	defer cancel()
	_, err := s.member.UpdateCatalog(ctx, func(state *catalog.State) (catalog.Delta, error) {
		switch state.ObjectStore {
		case identity:
			return catalog.Delta{}, nil
		case formerIdentity:
			return catalog.Delta{ObjectStore: identity}, nil
		}
		return catalog.Delta{}, s.newWrongStoreError("the identity "+identity, state)
	})
	return err
}

func (s *Service) newWrongStoreError(actual string, state *catalog.State) error {
	return fmt.Errorf("%w: %s has %s, and the cluster's backup is in the store with the identity %s; "+
		"if the URL is right and the store has lost objects, see 'weir backup init --help'",
		objectstore.ErrWrongStore, s.stores.URL, actual, state.ObjectStore)
}

// URL returns that of the node's own store, or "".
func (s *Service) URL() string { return s.stores.URL }

// Endpoint returns the node's S3 endpoint, or "".
func (s *Service) Endpoint() string { return s.stores.Endpoint }

// PlanRestore reads what request selects. If readsFrames is true, it also reads and verifies all frames.
func (s *Service) PlanRestore(ctx context.Context, request restore.Request, readsFrames bool) (*restore.Plan, error) {
	store, err := s.stores.openStore(ctx, request.StoreURL, objectstore.ReadOnly)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	request = s.completeRequest(request)
	if readsFrames {
		request.ReadConcurrency = s.computeReaderCount()
	}
	return restore.MakePlan(ctx, store, s.stores.getEnvelopeOptions(), request)
}

func (s *Service) computeReaderCount() int { return int(max(s.budgetBytes/readerBytes, 1)) }
