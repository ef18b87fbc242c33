package restore

// This file opens the streams that origins name.

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

// OpenBucket returns the backup that origin names, for reading.
type OpenBucket func(ctx context.Context, origin *catalog.Origin) (*bucket.Bucket, error)

// Sources reads the backups of some origins, and of their parents. It reads the tail objects of each backup at most once, on first
// use. It is safe for concurrent use.
type Sources struct {
	openBucket OpenBucket
	backups    map[backupID]*sourceBackup
}

type backupID struct{ storeURL, clusterID string }

func getBackupID(origin *catalog.Origin) backupID { return backupID{origin.StoreURL, origin.ClusterID} }

type sourceBackup struct {
	// tailLogs are the logs of the origins with NeedsTails.
	tailLogs map[ids.LogID]bool

	mutex sync.Mutex
	// load is nil before the first use, and after a failure.
	load *indexLoad
	// loader belongs to the running load, and keeps the progress of a failed one.
	loader *bucket.IndexLoader
}

// indexLoad has its result when done is closed.
type indexLoad struct {
	done  chan struct{}
	index *bucket.Index
	err   error
}

// NewSources sends no request. An element of origins may be nil.
func NewSources(openBucket OpenBucket, origins []*catalog.Origin) *Sources {
	s := &Sources{openBucket: openBucket, backups: map[backupID]*sourceBackup{}}
	for _, first := range origins {
		for origin := range first.Ancestors {
			if s.backups[getBackupID(origin)] == nil {
				s.backups[getBackupID(origin)] = &sourceBackup{tailLogs: map[ids.LogID]bool{}}
			}
			if origin.NeedsTails {
				s.backups[getBackupID(origin)].tailLogs[origin.LogID] = true
			}
		}
	}
	return s
}

// Includes reports whether s can open all of origins.
func (s *Sources) Includes(origins []*catalog.Origin) bool {
	for _, first := range origins {
		for origin := range first.Ancestors {
			if backup := s.backups[getBackupID(origin)]; backup == nil || (origin.NeedsTails && !backup.tailLogs[origin.LogID]) {
				return false
			}
		}
	}
	return true
}

// OpenIndex returns an index with the tail ranges that origin needs. Their read outlasts ctx, because a caller with a short deadline
// would never finish it.
func (s *Sources) OpenIndex(ctx context.Context, origin *catalog.Origin) (*bucket.Index, error) {
	source, err := s.openBucket(ctx, origin)
	if err != nil {
		return nil, err
	} else if !origin.NeedsTails {
		return source.CreateEmptyIndex(), nil
	}
	load := s.backups[getBackupID(origin)].startLoad(context.WithoutCancel(ctx), source)
	select {
	case <-load.done:
		return load.index, load.err
	case <-ctx.Done():
		return nil, fmt.Errorf("read the tail objects of cluster %s: %w", origin.ClusterID, ctx.Err())
	}
}

func (b *sourceBackup) startLoad(ctx context.Context, source *bucket.Bucket) *indexLoad {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.load != nil {
		return b.load
	}
	load := &indexLoad{done: make(chan struct{})}
	b.load = load
	if b.loader == nil {
		b.loader = source.NewIndexLoader(func(log ids.LogID) bool { return b.tailLogs[log] }, false)
	}
	go func() {
		defer close(load.done)
		load.index, load.err = b.loader.Load(ctx)
		if load.err != nil {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.load = nil
		}
	}()
	return load
}

// openStream returns the stream of origin, listed down to its checkpoint.
func (s *Sources) openStream(ctx context.Context, origin *catalog.Origin) (*bucket.Stream, error) {
	index, err := s.OpenIndex(ctx, origin)
	if err != nil {
		return nil, err
	}
	streams, err := index.OpenStreams(ctx, origin.LogID, func(r bucket.Range) bool {
		precedesCheckpoint := r.CheckpointIndex != 0 && r.CheckpointIndex <= origin.CheckpointIndex
		return r.History.Nonce == origin.HistoryNonce && (precedesCheckpoint || (origin.Parent != nil && r.End.Byte < origin.Parent.EndByte))
	})
	if err != nil {
		return nil, err
	}
	position := slices.IndexFunc(streams, func(stream *bucket.Stream) bool { return stream.History.Nonce == origin.HistoryNonce })
	if position < 0 {
		return nil, fmt.Errorf("%w: the backup of cluster %s no longer has its log %d", bucket.ErrGap, origin.ClusterID, origin.LogID)
	}
	return streams[position], s.attachParent(ctx, streams[position], origin.Parent)
}

// attachParent does nothing if parent is nil.
func (s *Sources) attachParent(ctx context.Context, stream *bucket.Stream, parent *catalog.Origin) (err error) {
	if parent != nil {
		stream.ParentEndByte = parent.EndByte
		stream.Parent, err = s.openStream(ctx, parent)
	}
	return err
}
