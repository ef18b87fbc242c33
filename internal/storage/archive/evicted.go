package archive

// A replica may have evicted records that its log no longer has. Only the objects of its history have them, and the collector deletes
// those. So they get an archive of their own, which is listed with an error until a copy from the object store has filled it.

import (
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// evictedSuffix follows the ID of the replica's archive.
const evictedSuffix = "-evicted"

// EvictedRecords describes the records before the store of a replica.
type EvictedRecords struct {
	End       store.Position              `json:"end"`
	Histories []sequencer.UploadedHistory `json:"histories"`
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
	if manifest.SharedOffset >= end.Offset || len(histories) == 0 || d.Contains(id+evictedSuffix) {
		return nil
	}
	manifest.Err = manifest.explainPendingCopy()
	return d.saveManifest(id+evictedSuffix, manifest)
}

// FillEvicted stores the frames of the archive id, which has Evicted, from start on. read returns those from a position on. Other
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
	err = stores.CopyExtent(store.Name{Log: manifest.Log, Generation: store.FirstVerifiedRunGeneration}, extent, read)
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
