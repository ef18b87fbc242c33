package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
	"sync"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

// DirectoryName is the subdirectory of a data directory that holds the archives.
const DirectoryName = "archives"

const (
	manifestSuffix = ".json"
	// An empty file with pendingSuffix exists from before an archive's manifest until its stores have moved.
	pendingSuffix = ".pending"
	// The next two limits apply to the one archive that is open at a time.
	writeBufferBytes = 4 << 20
	maxOpenFiles     = 8
)

// ErrNotFound means that no archive with records has the given ID.
var ErrNotFound = errors.New("archive not found")

// Source holds the records of stopped replicas. engine.Engine implements it.
type Source interface {
	ExtractRecords(log ids.LogID, destination *store.Directory) (
		extents map[uint64]store.Extent, cursors map[string]uint64, gaps sequencer.Gaps, err error)
	ListExtractedMissingRanges(log ids.LogID, extents map[uint64]store.Extent) map[uint64][]store.Extent
	DescribeEvictedRecords(log ids.LogID) (firstOffset uint64, end store.Position, histories []sequencer.UploadedHistory)
	MoveStores(log ids.LogID, destination string) error
}

// Directory holds the archives of one node. It is safe for concurrent use.
type Directory struct {
	fileSystem vfs.FS
	path       string
	// fileMutex serialises all access to files, and the changes of manifests.
	fileMutex iolock.Mutex
	// manifests maps an ID to its durable Manifest.
	manifests sync.Map
}

// OpenDirectory loads the manifests under path, which is created with the first archive.
func OpenDirectory(fileSystem vfs.FS, path string) (*Directory, error) {
	fileNames, err := fileSystem.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d := &Directory{fileSystem: fileSystem, path: path}
	for _, fileName := range fileNames {
		if id, isManifest := strings.CutSuffix(fileName, manifestSuffix); isManifest {
			d.manifests.Store(id, d.loadManifest(id))
		}
	}
	return d, nil
}

// FormatID returns the ID of the archive of a replica.
func FormatID(log ids.LogID, replica ids.ReplicaID) string { return fmt.Sprintf("%d-%v", log, replica) }

func (d *Directory) getStorePath(id string) string { return filepath.Join(d.path, id) }

func (d *Directory) loadManifest(id string) (manifest Manifest) {
	path := d.getStorePath(id) + manifestSuffix
	data, err := vfs.ReadFile(d.fileSystem, path)
	if err == nil {
		manifest, err = decodeManifest(data)
	}
	if err != nil {
		manifest.Err = fmt.Errorf("load %s: %w", path, err)
	} else if manifest.Evicted != nil {
		manifest.Err = manifest.explainPendingCopy()
	}
	return manifest
}

func (d *Directory) saveManifest(id string, manifest Manifest) error {
	switch {
	case len(manifest.MissingRanges) > 0 || manifest.Evicted != nil:
		manifest.FormatVersion = manifestVersion
	case !manifest.mayHaveRecords() || len(manifest.Cursors)+len(manifest.Gaps) == 0:
		manifest.FormatVersion, manifest.Cursors, manifest.Gaps = 1, nil, nil
	case len(manifest.Gaps) == 0:
		manifest.FormatVersion = 2 // v0.3.0 reads it.
	default:
		manifest.FormatVersion = manifestVersion
	}
	if err := vfs.WriteFileAtomic(d.fileSystem, d.getStorePath(id)+manifestSuffix, manifest.encode()); err != nil {
		return err
	}
	d.manifests.Store(strings.Clone(id), manifest) // A decoded ID aliases its request.
	return nil
}

func (d *Directory) findManifest(id string) (Manifest, error) {
	value, _ := d.manifests.Load(id)
	manifest, _ := value.(Manifest)
	if !manifest.mayHaveRecords() {
		return manifest, fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	return manifest, nil
}

func (d *Directory) openStores(id string) (*store.Directory, error) {
	return store.OpenDirectory(store.Options{
		FS: d.fileSystem, Path: d.getStorePath(id), BufferBytes: writeBufferBytes, MaxOpenFiles: maxOpenFiles,
	})
}

// Contains reports whether the archive id was ever created. It does not block.
func (d *Directory) Contains(id string) bool {
	_, found := d.manifests.Load(id)
	return found
}

// ListManifests returns the manifests of the parts of archives that have records, by their IDs; see GetArchiveID. It does not block.
func (d *Directory) ListManifests() map[string]Manifest {
	manifests := map[string]Manifest{}
	for id, value := range d.manifests.Range {
		if manifest := value.(Manifest); manifest.mayHaveRecords() {
			manifests[id.(string)] = manifest
		}
	}
	return manifests
}

// Create durably moves the records of origin from source to their archive, or completes an earlier call.
func (d *Directory) Create(origin Origin, source Source) error {
	id := FormatID(origin.Log, origin.Replica)
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	if !d.Contains(id) {
		manifest, err := d.extractRecords(id, origin, source)
		if err == nil {
			err = d.addEvictedArchive(id, &manifest, source)
		}
		if err != nil {
			return err
		}
		if err := vfs.WriteFileAtomic(d.fileSystem, d.getStorePath(id)+pendingSuffix, nil); err != nil {
			return err
		}
		if err := d.saveManifest(id, manifest); err != nil {
			return err
		}
	}
	if err := d.moveStores(id, origin.Log, source); err != nil {
		return err
	}
	if err := d.fileSystem.RemoveAll(d.getStorePath(id) + pendingSuffix); err != nil {
		return err
	}
	return d.fileSystem.SyncDirectory(d.path)
}

// IsComplete reports whether a call of Create has finished the archive id. Any store of its log is then of a later replica.
func (d *Directory) IsComplete(id string) (bool, error) {
	_, err := d.fileSystem.Stat(d.getStorePath(id) + pendingSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Contains(id), nil
	}
	return false, err
}

func (d *Directory) moveStores(id string, log ids.LogID, source Source) error {
	if _, err := d.findManifest(id); errors.Is(err, ErrNotFound) {
		return d.fileSystem.RemoveAll(d.getStorePath(id))
	}
	if err := vfs.CreateDirectory(d.fileSystem, d.getStorePath(id)); err != nil {
		return err
	}
	return source.MoveStores(log, d.getStorePath(id))
}

// createStores returns the empty store directory of the archive id, which has no manifest.
func (d *Directory) createStores(id string) (*store.Directory, error) {
	// Without a manifest, the directory holds only the output of an interrupted call.
	if err := d.fileSystem.RemoveAll(d.getStorePath(id)); err != nil {
		return nil, err
	}
	return d.openStores(id)
}

func (d *Directory) extractRecords(id string, origin Origin, source Source) (Manifest, error) {
	manifest := Manifest{Origin: origin}
	stores, err := d.createStores(id)
	if err != nil {
		return manifest, err
	}
	defer stores.Close()
	manifest.Extents, manifest.Cursors, manifest.Gaps, err = source.ExtractRecords(origin.Log, stores)
	manifest.MissingRanges = source.ListExtractedMissingRanges(origin.Log, manifest.Extents)
	return manifest, err
}

// Delete removes the records of the archive id. The files go first, so that the call succeeds on a full disk.
func (d *Directory) Delete(id string) error {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	_, err := d.findManifest(d.selectPart(id, math.MaxUint64))
	if err != nil {
		return err
	}
	parts := map[string]Origin{}
	for _, partID := range []string{id, id + evictedSuffix} {
		if manifest, findErr := d.findManifest(partID); findErr == nil {
			parts[partID] = manifest.Origin
			err = errors.Join(err, d.fileSystem.RemoveAll(d.getStorePath(partID)))
		}
	}
	for partID, origin := range parts {
		if err == nil {
			err = d.saveManifest(partID, Manifest{Origin: origin})
		}
	}
	return err
}
