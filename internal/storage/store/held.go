package store

// A held store is one that no replica uses, and that stays until other copies of its frames are proven. Holding it changes no file, so
// it needs no disk space. After a restart it is a store that is not open, like any other, until it is held again.

import (
	"maps"
	"slices"

	"github.com/saltmarsh/weir/internal/ids"
)

// Hold hides the store called name, which is not open, from ListLogs and ListStores until RemoveHeld.
func (d *Directory) Hold(name Name) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.unopened[name.Log][name.Generation]) > 0 {
		d.held[name] = true
	}
}

// ListHeldStores returns the arguments of Hold, in any order.
func (d *Directory) ListHeldStores() []Name {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.held))
}

// RemoveHeld deletes the files of a held store. Its generation stays in use until they are gone, because a new store would have the same names.
func (d *Directory) RemoveHeld(name Name) error {
	d.mutex.Lock()
	names, isHeld := slices.Clone(d.unopened[name.Log][name.Generation]), d.held[name]
	d.mutex.Unlock()
	if !isHeld {
		return nil
	}
	defer d.takeUnopened(name)
	return (&Store{directory: d, name: name}).removeFiles(names)
}

// FindUnusedGeneration returns one above those of the stores of log that are not open, held or not.
func (d *Directory) FindUnusedGeneration(log ids.LogID) (unused uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for generation := range d.unopened[log] {
		unused = max(unused, generation+1)
	}
	return unused
}
