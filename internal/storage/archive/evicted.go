package archive

// A replica may have evicted records that its log no longer has. Only the objects of its history have them, and the collector deletes
// those. So its archive has a second part for them, with its own manifest and stores. That part has an error until a copy from the
// object store has filled it. Listings, reads and deletions take both parts as one archive.

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// evictedSuffix follows the ID of the replica's archive.
const evictedSuffix = "-evicted"

// EvictedRecords describes the records before the store of a replica.
type EvictedRecords struct {
	End store.Position `json:"end"`
	// Histories is empty if the replica had lost its checkpoint.
	Histories []sequencer.UploadedHistory `json:"histories"`
}

// GetArchiveID returns the archive to which partID, a key of ListManifests, belongs.
func GetArchiveID(partID string) string { return strings.TrimSuffix(partID, evictedSuffix) }

// selectPart returns the part of the archive id that has its first record from offset from on, or else the last part.
func (d *Directory) selectPart(id string, from uint64) (partID string) {
	evicted, err := d.findManifest(id + evictedSuffix)
	if _, ownErr := d.findManifest(id); err == nil && (ownErr != nil || evicted.findOffset(from) != math.MaxUint64) {
		return id + evictedSuffix
	}
	return id
}

// findUnfilledOffset returns the first offset from offset from on that only the evicted part of the archive id should have, while
// that part has an error. Otherwise it returns math.MaxUint64.
func (d *Directory) findUnfilledOffset(id string, from uint64) uint64 {
	if evicted, _ := d.findManifest(id + evictedSuffix); evicted.Err != nil {
		return max(from, evicted.SharedOffset)
	}
	return math.MaxUint64
}

// explainPendingCopy returns Manifest.Err for a manifest with Evicted.
func (m *Manifest) explainPendingCopy() error {
	return fmt.Errorf("offsets %d to %d are still only in the object store; see 'weir backup status'",
		m.SharedOffset, m.Evicted.End.Offset-1)
}

// addEvictedArchive precedes the manifest of the replica's archive id, which is replica.
func (d *Directory) addEvictedArchive(id string, replica *Manifest, source Source) error {
	firstOffset, end, histories := source.DescribeEvictedRecords(replica.Log)
	manifest := Manifest{Origin: replica.Origin, Gaps: replica.Gaps, Evicted: &EvictedRecords{End: end, Histories: histories}}
	manifest.SharedOffset = replica.Gaps.Skip(max(replica.SharedOffset, firstOffset))
	if manifest.SharedOffset >= end.Offset || (len(histories) == 0 && !replica.MayHavePrefix) || d.Contains(id+evictedSuffix) {
		return nil
	}
	manifest.Err = manifest.explainPendingCopy()
	return d.saveManifest(id+evictedSuffix, manifest)
}

// FillEvicted stores the frames of the part id, which has Evicted, from start on. read returns those from a position on. Other
// calls do not wait for it. One goroutine may call it.
func (d *Directory) FillEvicted(id string, start store.Position, read func(from store.Position) (store.Chunk, error)) error {
	manifest, err := d.findManifest(id)
	if err != nil || manifest.Evicted == nil {
		return err
	}
	stores, err := d.createStores(id)
	if err != nil {
		return err
	}
	extent := store.Extent{Start: start, End: manifest.Evicted.End}
	if extent.Start != extent.End {
		err = stores.CopyExtent(store.Name{Log: manifest.Log, Generation: store.FirstVerifiedRunGeneration}, extent, read)
	}
	stores.Close()
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	if _, findErr := d.findManifest(id); findErr != nil {
		return d.fileSystem.RemoveAll(d.getStorePath(id)) // It has been deleted meanwhile.
	} else if err != nil {
		return errors.Join(err, d.fileSystem.RemoveAll(d.getStorePath(id)))
	}
	manifest.Extents, manifest.Evicted, manifest.Err = map[uint64]store.Extent{store.FirstVerifiedRunGeneration: extent}, nil, nil
	return d.saveManifest(id, manifest)
}
