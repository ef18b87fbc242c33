package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// minSharedSyncFiles is the number of files from which syncfs and one fsync cost less than an fsync for each.
	minSharedSyncFiles = 3
	// The disk scheduler counts a sync as a write of fsyncCostBytes and one block for each file. See the first
	// table of journal/direct-segments.md.
	fsyncCostBytes = 128 << 10
	// A syncfs is slow if it took slowSharedSync longer than twice the fsyncs that it replaced, which happens
	// while other programs write much to the file system. It is then not used for sharedSyncBackoff. A saturated
	// disk must stay below this margin, because separate fsyncs would add to its load.
	slowSharedSync    = 2 * time.Second
	sharedSyncBackoff = 30 * time.Second
)

// sharedSync tracks whether syncfs is worth using.
type sharedSync struct {
	isUnsupported atomic.Bool
	resumeTime    atomic.Pointer[time.Time]
}

// CanShareSync reports whether one SyncBatch of many stores is cheaper than concurrent batches of one.
func (d *Directory) CanShareSync() bool {
	resumeTime := d.sharedSync.resumeTime.Load()
	return !d.sharedSync.isUnsupported.Load() && (resumeTime == nil || time.Now().After(*resumeTime))
}

// SyncBatch makes the frames of several stores durable together. One goroutine owns it, but any may call Expedite.
type SyncBatch struct {
	directory *Directory
	// class is that of the syncs. The writes are always iosched.Apply.
	class           iosched.Class
	dirty, unsealed []segmentVersion
	// indexed holds the segments whose index files have unsynced writes.
	indexed []*segment
	// sealed holds those of indexed whose block file is obsolete after the sync.
	sealed      []segmentVersion
	importMarks []importMark
	// manifests have an unsynced header, and outdated holds the stores whose manifest may need an update after the sync.
	manifests []*file
	outdated  []*Store

	expediter expediter
}

// segmentVersion is a segment as of its given writeCount.
type segmentVersion struct {
	*segment
	writeCount uint64
}

// NewSyncBatch returns an empty batch.
func (d *Directory) NewSyncBatch() *SyncBatch { return &SyncBatch{directory: d, class: iosched.Apply} }

// PrioritizeSyncs lets the syncs start without a wait for the disk scheduler. The minimum share of apply grows with the bytes
// of the WAL, so it covers the writes, but not the syncs of a log whose backlog limit allows few bytes between two.
func (b *SyncBatch) PrioritizeSyncs() { b.class = iosched.WAL }

// Add flushes s and adds the frames written before the call to the batch. Its errors are those of Store.Flush.
func (b *SyncBatch) Add(s *Store) error {
	if err := s.Flush(); err != nil {
		return err
	}
	b.class = min(b.class, s.getWriteClass())
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, current := range slices.AppendSeq(slices.Clip(s.segments), maps.Values(s.retired.pinned)) {
		version := segmentVersion{current, current.writeCount}
		if current.writeCount > current.syncedCount {
			b.dirty = append(b.dirty, version)
		}
		if s.needsSeal(current) {
			b.unsealed = append(b.unsealed, version)
		}
		hasUnsyncedIndex := current.hasUnsyncedIndex.Swap(false)
		if hasUnsyncedIndex {
			b.indexed = append(b.indexed, current)
		}
		if hasUnsyncedIndex && current.isSealed && b.directory.completedSyncNumber.Load() >= current.sealedNameSyncNumber {
			b.sealed = append(b.sealed, version)
		}
	}
	if s.hasUnsyncedManifest.Swap(false) {
		b.manifests = append(b.manifests, s.manifestFile.file)
	}
	if len(s.segments) > residentSegmentCount || len(s.retired.pinned) > 0 || s.needsFirstOffsetRecord() {
		b.outdated = append(b.outdated, s)
	}
	mark, isNeeded := s.planImportMark()
	if isNeeded {
		b.importMarks = append(b.importMarks, mark)
	}
	return nil
}

// Sync makes the added frames durable, apart from the names of new files (see Directory.Sync), and seals full
// segments. After an error the durable state is unknown.
func (b *SyncBatch) Sync() error {
	if err := b.syncFiles(); err != nil {
		return err
	}
	for _, synced := range b.dirty {
		s := synced.store
		s.mutex.Lock()
		synced.syncedCount = max(synced.syncedCount, synced.writeCount)
		isActive := synced.segment == s.getActive()
		s.mutex.Unlock()
		if !isActive {
			synced.direct.evict()
		}
	}
	for _, closed := range b.sealed {
		closed.store.removeBlockFile(closed)
	}
	for _, closed := range b.unsealed {
		closed.store.seal(closed)
	}
	for _, mark := range b.importMarks {
		mark.segment.store.writeImportMark(mark)
	}
	for _, s := range b.outdated {
		s.updateManifest()
	}
	return nil
}

// Sync makes the frames of s and the names of its files durable, in a batch of its own.
func (s *Store) Sync() error {
	batch := s.directory.NewSyncBatch()
	if err := batch.Add(s); err != nil {
		return err
	}
	return errors.Join(batch.Sync(), s.directory.Sync())
}

func (b *SyncBatch) syncFiles() error {
	if len(b.dirty) >= minSharedSyncFiles && b.directory.CanShareSync() {
		if isDone, err := b.syncFileSystem(); isDone || err != nil {
			return err
		}
	}
	// The indexes are synced concurrently, so that a slow disk's checkpoints take no longer for them.
	var indexSyncs sync.WaitGroup
	defer indexSyncs.Wait()
	for _, indexed := range b.indexed {
		b.waitToSync(1)
		for _, indexFile := range []*file{indexed.blocks, indexed.sealed} {
			// An index that is lost after an error is rebuilt.
			indexSyncs.Go(func() { _ = indexFile.sync() })
		}
	}
	for _, manifestFile := range b.manifests {
		b.waitToSync(1)
		// An outdated header only makes trimmed offsets look lost.
		indexSyncs.Go(func() { _ = manifestFile.sync() })
	}
	for _, dirty := range b.dirty {
		b.waitToSync(1)
		err := dirty.direct.sync()
		// A closed file belongs to a segment that was removed, or to a store that vouches for nothing any more.
		if err != nil && !errors.Is(err, ErrClosed) {
			return err
		}
	}
	return nil
}

// waitToSync returns once the disk scheduler allows a sync of fileCount files to start. The sync does not count as
// in flight, because a slow one mostly waits, and writes can pass it.
func (b *SyncBatch) waitToSync(fileCount int) {
	request := b.directory.options.Scheduler.Submit(b.class, int64(fsyncCostBytes+fileCount*vfs.BlockBytes))
	b.expediter.setRequest(request)
	<-request.Granted()
	request.Finish()
}

// syncFileSystem replaces an inode write and a cache flush for each file by about one of each for all.
func (b *SyncBatch) syncFileSystem() (isDone bool, err error) {
	d := b.directory
	b.waitToSync(len(b.dirty))
	startTime := time.Now()
	if err := d.options.FS.SyncAll(d.options.Path); errors.Is(err, errors.ErrUnsupported) {
		d.sharedSync.isUnsupported.Store(true)
		return false, nil
	} else if err != nil {
		// syncfs reports the failed writes of any program. Only the fsync of each file tells whether this batch has one.
		return false, nil
	}
	// Repairs go through the page cache, and so do all writes where the file system ignores O_DIRECT.
	for _, dirty := range b.dirty {
		if err := dirty.direct.runCheck(vfs.File.CheckWriteback); err != nil && !isRemoved(err) {
			return false, fmt.Errorf("sync %s: %w", dirty.direct.path, err)
		}
	}
	fsyncTime := time.Now()
	if err := b.dirty[0].direct.use(vfs.ReadWrite, vfs.File.Sync); isRemoved(err) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("sync %s: %w", b.dirty[0].direct.path, err)
	}
	if fsyncTime.Sub(startTime) > slowSharedSync+2*time.Duration(len(b.dirty))*time.Since(fsyncTime) {
		d.sharedSync.resumeTime.Store(new(time.Now().Add(sharedSyncBackoff)))
	}
	return true, nil
}

func isRemoved(err error) bool { return errors.Is(err, ErrClosed) || errors.Is(err, fs.ErrNotExist) }

// Sync makes the files that were created before the call durable. After a failure, every later call fails too.
func (d *Directory) Sync() error {
	d.syncMutex.Lock()
	defer d.syncMutex.Unlock()
	number := d.startedSyncNumber.Add(1)
	if d.syncErr == nil && d.isDirty.Swap(false) {
		d.syncErr = d.options.FS.SyncDirectory(d.options.Path)
	}
	if d.syncErr == nil {
		d.completedSyncNumber.Store(number)
	}
	return d.syncErr
}

// needsSeal requires mutex. A short segment of version 1 whose whole index is in memory needs no file for it: only
// retention ends a segment so early, and removes it soon.
func (s *Store) needsSeal(current *segment) bool {
	options := &s.directory.options
	isShort := !current.salt.hasVersion2() && current.recentStart == current.start &&
		current.end.Byte-current.start.Byte < options.SegmentBytes
	return !current.isSealed && !current.isDamaged && !isShort && current != s.getActive() && current.buffer.isEmpty() &&
		current.salt != missingSalt
}

// seal writes the sealed index of a closed, durable segment. The next batch syncs it and removes the block file. It
// ignores a failure, because an index is rebuilt when it is missing.
func (s *Store) seal(closed segmentVersion) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	isCurrent := !s.isClosed && s.needsSeal(closed.segment) && closed.segment.writeCount == closed.writeCount
	v := s.createView(closed.segment, closed.end)
	s.mutex.RUnlock()
	if !isCurrent {
		return
	}
	x, err := v.buildIndex(iosched.WAL, nil)
	if err == nil && len(x.holes) > 0 {
		err = v.newHoleError(x.holes[0])
	}
	var encoded []byte
	if err == nil {
		encoded, err = closed.encodeSealedIndex(x)
	}
	if err == nil {
		// An earlier index may have unreadable blocks.
		err = closed.sealed.shrink(0)
	}
	if err == nil {
		err = closed.sealed.writeAt(encoded, 0)
		s.directory.isDirty.Store(true)
	}
	s.mutex.Lock()
	closed.isSealed, closed.isDamaged = err == nil, errors.Is(err, ErrCorrupt)
	if err == nil {
		closed.recent = index{}
		closed.recentStart = closed.end
		closed.hasUnsyncedIndex.Store(true)
		closed.sealedNameSyncNumber = s.directory.startedSyncNumber.Load() + 1
	}
	s.mutex.Unlock()
	if err == nil {
		closed.rebuilt.Store(nil)
		closed.sealedPrefix.Store(nil)
	}
}

// removeBlockFile unlinks the block file of a segment whose sealed index a batch has tried to sync, if that index is
// durable. One of the two must survive a power loss, because no rebuild recovers the keys of a damaged frame.
func (s *Store) removeBlockFile(closed segmentVersion) {
	if closed.sealed.runCheck(vfs.File.CheckWriteback) != nil {
		return
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	isCurrent := !s.isClosed && closed.isSealed && closed.segment.writeCount == closed.writeCount
	s.mutex.RUnlock()
	if isCurrent && !closed.hasUnsyncedIndex.Load() && !closed.blocks.isClosed.Load() {
		// A block file that stays behind is removed with its segment.
		_ = closed.blocks.unlink()
	}
}
