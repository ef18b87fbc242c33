package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/iosched"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	defaultSegmentBytes = 64 << 20
	defaultBlockBytes   = 256 << 10
	defaultMaxOpenFiles = 8192
	defaultBufferBytes  = 128 << 20

	dataSuffix   = ".seg"
	blocksSuffix = ".blk"
	sealedSuffix = ".idx"
)

// Options configures a Directory. A zero limit selects its default.
type Options struct {
	FS   vfs.FS
	Path string
	// Scheduler is that of the disk. By default the directory has its own.
	Scheduler *iosched.Scheduler
	// MaxOpenFiles bounds the handles that are kept open between calls. The default is 8,192.
	MaxOpenFiles int
	// SegmentBytes is the size at which a new segment of version 1 begins. The default is 64 MiB.
	SegmentBytes uint64
	// GroupBytes is the stream length that one key filter of several segments covers. The default is 16 GiB.
	GroupBytes uint64
	// BlockBytes is the stream length that one index block covers. The default is 256 KiB.
	BlockBytes uint64
	// BufferBytes bounds the frames of all stores that wait in memory for a write. Each concurrent Write may exceed
	// it by its own size. The default is 128 MiB.
	BufferBytes int64
	// OnDamage, if not nil, receives the damage that a query tries to pass, which its result may not show. It must not block.
	OnDamage func(ids.LogID, error)
}

// Name identifies one store. A log has a second store, of a higher generation, while it receives a
// snapshot that does not connect to the bytes it has.
type Name struct {
	Log        ids.LogID
	Generation uint64
}

// Directory holds the stores of all logs on a node.
type Directory struct {
	options Options
	// pathPrefix followed by a name is filepath.Join of options.Path and that name.
	pathPrefix string
	files      fileCache
	writeback  writeback
	staging    stagingPool
	spares     recycledFilePool
	sharedSync sharedSync

	// isDirty means that a file was created since the last Sync began.
	isDirty atomic.Bool
	// syncMutex guards syncErr, the first failure of Sync.
	syncMutex iolock.Mutex
	syncErr   error
	// The calls of Sync are numbered from 1. completedSyncNumber is that of the last success.
	startedSyncNumber, completedSyncNumber atomic.Uint64
	// formerContentMutex lets truncateFormerContent read one file at a time, although all stores open together.
	formerContentMutex iolock.Mutex
	// keyFileLogs has the ids.LogID of each key file.
	keyFileLogs sync.Map
	// manifestStores has the Name of each manifest.
	manifestStores sync.Map

	mutex sync.Mutex
	// unopened holds the segments of the stores that are on disk and not open, by log and generation.
	unopened map[ids.LogID]map[uint64][]segmentName
	pieces   map[ids.LogID]logPieces
	// held has those of unopened that no replica may use. See held.go.
	held map[Name]bool
}

// OpenDirectory creates options.Path if necessary and lists it. It ignores files that it did not name.
func OpenDirectory(options Options) (*Directory, error) {
	options.Scheduler = cmp.Or(options.Scheduler, iosched.New())
	options.MaxOpenFiles = cmp.Or(options.MaxOpenFiles, defaultMaxOpenFiles)
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.GroupBytes = cmp.Or(options.GroupBytes, SegmentsPerGroup*defaultSegmentBytes)
	options.BlockBytes = cmp.Or(options.BlockBytes, defaultBlockBytes)
	options.BufferBytes = cmp.Or(options.BufferBytes, defaultBufferBytes)
	if err := vfs.CreateDirectory(options.FS, options.Path); err != nil {
		return nil, err
	}
	fileNames, err := options.FS.List(options.Path)
	if err != nil {
		return nil, err
	}
	d := &Directory{
		options:    options,
		pathPrefix: strings.TrimSuffix(filepath.Join(options.Path, "x"), "x"),
		files:      fileCache{fs: options.FS, maxCount: options.MaxOpenFiles},
		unopened:   map[ids.LogID]map[uint64][]segmentName{},
		pieces:     map[ids.LogID]logPieces{},
		held:       map[Name]bool{},
		staging:    newStagingPool(options.BufferBytes),
		spares:     recycledFilePool{fs: options.FS, path: options.Path},
	}
	d.writeback.scheduler = options.Scheduler
	d.writeback.limitBytes.Store(options.BufferBytes)
	d.writeback.changed.L = &d.writeback.mutex
	// The previous process may have created files without syncing the directory.
	d.isDirty.Store(len(fileNames) > 0)
	for index, fileName := range fileNames {
		if isIndexOfSegment(fileName, fileNames[index+1:]) {
			continue
		}
		name, segment, suffix, ok := parseFileName(fileName)
		if !ok {
			d.spares.adopt(fileName)
			d.adoptKeyFile(fileName)
			continue
		}
		if suffix == dataSuffix {
			d.addUnopened(name, segment)
		} else if err := options.FS.Remove(filepath.Join(options.Path, fileName)); err != nil {
			return nil, err
		}
	}
	for _, generations := range d.unopened {
		for _, names := range generations {
			slices.SortFunc(names, compareNames)
		}
	}
	for _, fileName := range fileNames {
		if err := errors.Join(d.adoptManifest(fileName), d.removeOrphanedFilter(fileName)); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// isIndexOfSegment reports whether fileName is an index whose data file is among laterNames, which are sorted.
func isIndexOfSegment(fileName string, laterNames []string) bool {
	suffix := filepath.Ext(fileName)
	if suffix != blocksSuffix && suffix != sealedSuffix {
		return false
	}
	stem := strings.TrimSuffix(fileName, suffix)
	for _, laterName := range laterNames {
		if laterSuffix, hasStem := strings.CutPrefix(laterName, stem); !hasStem || laterSuffix == dataSuffix {
			return hasStem
		}
	}
	return false
}

// Close stops the removal of spare files. The caller closes the stores.
func (d *Directory) Close() { d.spares.close() }

// runScheduled calls operation, which moves about sizeBytes, once the disk scheduler allows it.
func (d *Directory) runScheduled(class iosched.Class, sizeBytes int, operation func() error) error {
	return d.options.Scheduler.Run(context.Background(), class, int64(sizeBytes), operation)
}

// segmentName is the part of a file name that differs between the segments of a store.
type segmentName struct {
	start Position
	salt  salt
}

// compareNames orders segments by their start, and a converted file before the one that it replaces.
func compareNames(a, b segmentName) int {
	return cmp.Or(compareBytes(a.start, b.start), cmp.Compare(b.salt, a.salt))
}

// sortNames sorts names in place, and drops those that a converted file replaces.
func sortNames(names []segmentName) []segmentName {
	slices.SortFunc(names, compareNames)
	return slices.CompactFunc(names, func(a, b segmentName) bool { return a.start == b.start })
}

func compareBytes(a, b Position) int { return cmp.Compare(a.Byte, b.Byte) }

// getSegmentPath returns the path of a segment's files without their suffix.
func (d *Directory) getSegmentPath(name Name, segment segmentName) string {
	start := segment.start
	fields := []uint64{uint64(name.Log), name.Generation, start.Byte, start.Offset, uint64(start.Timestamp), start.Hash, uint64(segment.salt)}
	if segment.salt == noSalt {
		fields = fields[:len(fields)-1]
	}
	// A lookup calls this for each segment, so it avoids fmt and filepath.Join.
	path := append(make([]byte, 0, 256), d.pathPrefix...)
	for _, field := range fields {
		path = append(strconv.AppendUint(path, field, 16), '-')
	}
	return string(path[:len(path)-1])
}

func parseFileName(fileName string) (name Name, segment segmentName, suffix string, ok bool) {
	suffix = filepath.Ext(fileName)
	texts := strings.Split(strings.TrimSuffix(fileName, suffix), "-")
	// The last field is the optional salt.
	var fields [7]uint64
	if len(texts) < len(fields)-1 || len(texts) > len(fields) ||
		(suffix != dataSuffix && suffix != blocksSuffix && suffix != sealedSuffix) {
		return Name{}, segmentName{}, "", false
	}
	for i, text := range texts {
		var err error
		fields[i], err = strconv.ParseUint(text, 16, 64)
		if err != nil {
			return Name{}, segmentName{}, "", false
		}
	}
	start := Position{fields[2], fields[3], int64(fields[4]), fields[5]}
	return Name{ids.LogID(fields[0]), fields[1]}, segmentName{start, salt(fields[6])}, suffix, true
}

func (d *Directory) addUnopened(name Name, segment segmentName) {
	if name.Generation == pieceGeneration {
		d.updatePieces(name.Log, func(pieces *logPieces) { pieces.names = append(pieces.names, segment) })
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unopened[name.Log] == nil {
		d.unopened[name.Log] = map[uint64][]segmentName{}
	}
	d.unopened[name.Log][name.Generation] = append(d.unopened[name.Log][name.Generation], segment)
}

// takeUnopened transfers a store's segments to the caller, in stream order.
func (d *Directory) takeUnopened(name Name) []segmentName {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	segments := d.unopened[name.Log][name.Generation]
	delete(d.unopened[name.Log], name.Generation)
	delete(d.held, name)
	if len(d.unopened[name.Log]) == 0 {
		delete(d.unopened, name.Log)
	}
	slices.SortFunc(segments, compareNames)
	return segments
}

// ListLogs returns the logs that have a store on disk which is neither open nor held.
func (d *Directory) ListLogs() []ids.LogID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(d.unopened)), func(log ids.LogID) bool {
		for generation := range d.unopened[log] {
			if !d.held[Name{log, generation}] {
				return false
			}
		}
		return true
	})
}

// ListStores returns the start of each store of log that is on disk and neither open nor held, by generation.
func (d *Directory) ListStores(log ids.LogID) map[uint64]Position {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	starts := map[uint64]Position{}
	for generation, segments := range d.unopened[log] {
		if !d.held[Name{log, generation}] {
			starts[generation] = slices.MinFunc(segments, compareNames).start
		}
	}
	return starts
}

// Remove deletes the files of a store that is not open.
func (d *Directory) Remove(name Name) error {
	return (&Store{directory: d, name: name}).removeFiles(d.takeUnopened(name))
}
