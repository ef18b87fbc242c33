package backup

// This file reads the history of a restored log from the backup of its source, until the log's own objects have it. See
// journal/restore-in-place.md.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/backup/objectsource"
	"github.com/saltmarsh/weir/internal/backup/restore"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/core/replica"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
)

// originTable has what a node has opened of the sources of its restored logs.
type originTable struct {
	mutex sync.Mutex
	// stores has the stores by URL, which permit no write. buckets has their backups by URL and cluster ID.
	stores  map[string]objectstore.Store
	buckets map[[2]string]*bucket.Bucket
	// candidates has the local logs of catalog that may read their origin.
	candidates []ids.LogID
	catalog    *catalog.State
	// sources has an element for each local replica that has read its origin, and may do so again.
	sources map[ids.LogID]*restore.Sources
}

func newOriginTable() originTable {
	return originTable{
		stores: map[string]objectstore.Store{}, buckets: map[[2]string]*bucket.Bucket{}, sources: map[ids.LogID]*restore.Sources{},
	}
}

func (t *originTable) closeStores() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, store := range t.stores {
		store.Close()
	}
}

func (t *originTable) setSources(log ids.LogID, sources *restore.Sources) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sources[log] = sources
}

// openOriginBucket is a restore.OpenBucket.
func (s *Service) openOriginBucket(ctx context.Context, origin *catalog.Origin) (*bucket.Bucket, error) {
	url := origin.StoreURL
	if origin.ClusterID == s.member.Catalog().ClusterID && !origin.IsInOtherStore && s.stores.URL != "" {
		url = s.stores.URL // The operator may have moved the cluster's own backup.
	}
	t, key := &s.origins, [2]string{url, origin.ClusterID}
	t.mutex.Lock()
	opened, store := t.buckets[key], t.stores[url]
	t.mutex.Unlock()
	if opened != nil {
		return opened, nil
	}
	var err error
	if store == nil {
		store, err = s.stores.openStore(ctx, url, objectstore.ReadOnly)
	}
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stores[url] == nil {
		t.stores[url] = store
	} else if t.stores[url] != store {
		store.Close()
	}
	if t.buckets[key] == nil {
		t.buckets[key] = bucket.New(t.stores[url], s.stores.getEnvelopeOptions(), origin.ClusterID)
	}
	return t.buckets[key], nil
}

// isOrigin reports whether history names the objects of the source from which log, which may be nil, was restored.
func isOrigin(log *catalog.Log, history sequencer.UploadedHistory) bool {
	return log != nil && log.Origin != nil && history.EndByte > 0 && history.Nonce == log.Origin.HistoryNonce
}

// listDependentLogs returns the logs whose local replica reads from its origin. It asks no replica twice that has said no.
func (s *Service) listDependentLogs(local *node.Node) (dependent []*catalog.Log) {
	t := &s.origins
	t.mutex.Lock()
	former, state := t.catalog, s.member.Catalog()
	t.catalog, t.candidates = state, updateLocalLogs(t.candidates, former, state, s.member.NodeID(), readsOrigin)
	candidates := slices.Clone(t.candidates)
	t.mutex.Unlock()
	if len(candidates) == 0 {
		return nil
	}
	isCopied := map[ids.LogID]bool{}
	local.VisitStatuses(candidates, func(id ids.LogID, status replica.Status) {
		if isOrigin(state.Log(id), status.FormerUploads) {
			dependent = append(dependent, state.Log(id))
		} else if status.NextOffset > 0 {
			isCopied[id] = true
		}
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.candidates = slices.DeleteFunc(t.candidates, func(id ids.LogID) bool { return isCopied[id] })
	return dependent
}

func listOrigins(logs []*catalog.Log) (origins []*catalog.Origin) {
	for _, log := range logs {
		origins = append(origins, log.Origin)
	}
	return origins
}

// getSources returns those of log. All local replicas that lack theirs share one read of the tail objects.
func (s *Service) getSources(local *node.Node, log *catalog.Log) *restore.Sources {
	t := &s.origins
	t.mutex.Lock()
	sources := t.sources[log.ID]
	t.mutex.Unlock()
	if sources != nil {
		return sources
	}
	logs := append(s.listDependentLogs(local), log)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources[log.ID] == nil {
		logs = slices.DeleteFunc(logs, func(other *catalog.Log) bool { return t.sources[other.ID] != nil })
		sources = restore.NewSources(s.openOriginBucket, listOrigins(logs))
		for _, other := range logs {
			t.sources[other.ID] = sources
		}
	}
	return t.sources[log.ID]
}

// releaseSources frees the tail ranges of the logs that have their own copy.
func (s *Service) releaseSources(local *node.Node) {
	t := &s.origins
	t.mutex.Lock()
	logs := slices.Collect(maps.Keys(t.sources))
	t.mutex.Unlock()
	if len(logs) == 0 {
		return
	}
	isNeeded := map[ids.LogID]bool{}
	for _, log := range s.listDependentLogs(local) {
		isNeeded[log.ID] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, log := range logs {
		if !isNeeded[log] {
			delete(t.sources, log)
		}
	}
}

// listOriginLocations returns the objects of the origin of log and of its parents, in the order of their ends.
func listOriginLocations(ctx context.Context, sources *restore.Sources, log *catalog.Log, firstOffset uint64) ([]objectsource.Location, error) {
	var locations []objectsource.Location
	for origin := range log.Origin.Ancestors {
		index, err := sources.OpenIndex(ctx, origin)
		if err != nil {
			return nil, err
		}
		history := bucket.History{Generation: origin.Generation, Nonce: origin.HistoryNonce}
		locations = slices.Insert(locations, 0, objectsource.Location{
			Bucket: index.Bucket(), Log: origin.LogID, History: history, Tails: index.ListTails(origin.LogID, history),
			EndByte: origin.EndByte, EndOffset: origin.EndOffset, FirstOffset: firstOffset,
		})
	}
	return locations, nil
}

// completeRequest adds what request needs of the running cluster.
func (s *Service) completeRequest(request restore.Request) restore.Request {
	state := s.member.Catalog()
	request.TargetClusterID, request.TargetStoreURL, request.ClusterVersion = state.ClusterID, s.stores.URL, state.ClusterVersion()
	request.OpenBucket = s.openOriginBucket
	return request
}
