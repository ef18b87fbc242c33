package archive

import (
	"maps"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/store"
)

// RunSource holds the records that follow damage at the end of a store. engine.Runs implements it.
type RunSource interface {
	Extents() map[uint64]store.Extent
	CopyTo(destination *store.Directory) error
}

// CopyRuns durably copies source to a new archive, unless one has the same records, and returns that archive's ID.
// The replica of source keeps running, so origin.Replica is replaced by an unused ID with node 0, which no replica has.
func (d *Directory) CopyRuns(origin Origin, source RunSource) (id string, err error) {
	d.fileMutex.Lock()
	defer d.fileMutex.Unlock()
	extents := source.Extents()
	for existingID, manifest := range d.ListManifests() {
		if manifest.Log == origin.Log && manifest.SharedOffset <= origin.SharedOffset && maps.Equal(manifest.Extents, extents) {
			return existingID, nil
		}
	}
	for generation := uint32(1); id == "" || d.Contains(id); generation++ {
		origin.Replica = ids.NewReplicaID(0, generation)
		id = FormatID(origin.Log, origin.Replica)
	}
	stores, err := d.createStores(id)
	if err != nil {
		return "", err
	}
	defer stores.Close()
	if err := source.CopyTo(stores); err != nil {
		return "", err
	}
	return id, d.saveManifest(id, Manifest{Origin: origin, Extents: extents})
}
