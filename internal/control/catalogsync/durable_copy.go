package catalogsync

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
	"github.com/saltmarsh/weir/internal/sys/iolock"
)

const (
	// changesDivisor limits the blocks of the file of changes to this fraction of the whole catalog's size.
	changesDivisor = 4
	// Each save writes all changes again. Once those writes add up to rewriteFactor whole catalogs, the next one is whole.
	rewriteFactor = 16
)

// DurableCopy is a node's catalog on disk: a whole state, and the deltas since in a second file. Each file is replaced
// atomically, so the loss of either leaves an earlier version. It is goroutine-safe.
type DurableCopy struct {
	Directory *datadir.Directory
	// Cache supplies the deltas.
	Cache  *Cache
	Logger *slog.Logger

	mutex iolock.Mutex
	// base is the position of the whole state on disk, and baseBytes its size. If baseBytes is 0, base is unknown.
	base      catalog.Position
	baseBytes int64
	// writtenChangesBytes is the sum of the sizes of the files of changes since base.
	writtenChangesBytes int64
	// loadedPreUpgrade caches the result of LoadPreUpgradeState.
	loadedPreUpgrade *catalog.State
}

// Save makes state durable.
func (d *DurableCopy) Save(state *catalog.State) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.Cache.recordSavedState(state)
	if preUpgrade := d.Cache.preUpgrade.Load(); preUpgrade != nil {
		if err := d.Directory.SavePreUpgradeCatalog(preUpgrade.Encode()); err != nil {
			return err
		}
		d.Cache.preUpgrade.CompareAndSwap(preUpgrade, nil)
		d.loadedPreUpgrade = nil
	}
	if deltas := d.Cache.listDeltas(d.base, state.Position()); deltas != nil {
		changes := state.EncodeChanges(d.base, deltas)
		d.writtenChangesBytes += int64(len(changes))
		if vfs.AlignUp(int64(len(changes))) <= d.baseBytes/changesDivisor && d.writtenChangesBytes <= rewriteFactor*d.baseBytes {
			return d.Directory.SaveCatalogChanges(changes)
		}
	}
	d.baseBytes, d.writtenChangesBytes = 0, 0
	encoded := state.Encode()
	if err := d.Directory.SaveCatalog(encoded); err != nil {
		return err
	}
	d.base = state.Position()
	d.baseBytes = int64(len(encoded))
	return nil
}

// Load returns the last state that was saved or, after damage, an earlier one.
func (d *DurableCopy) Load() (*catalog.State, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.baseBytes = 0
	base, err := d.loadBase()
	if err != nil {
		return nil, err
	}
	changes, err := d.Directory.LoadCatalogChanges()
	if errors.Is(err, fs.ErrNotExist) {
		return base, nil
	}
	var state *catalog.State
	if err == nil {
		state, err = base.ApplyChanges(changes)
	}
	if IsDamageError(err) {
		d.Logger.Warn("the catalog's latest changes are unusable; continuing without them", "error", err)
		return base, nil
	}
	return state, err
}

// LoadPreUpgradeState returns the last state that this node had before the latest rise of the cluster version.
func (d *DurableCopy) LoadPreUpgradeState() (state *catalog.State, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.loadedPreUpgrade == nil {
		d.loadedPreUpgrade, err = d.decodeCatalog(d.Directory.LoadPreUpgradeCatalog())
	}
	return d.loadedPreUpgrade, err
}

func (d *DurableCopy) loadBase() (*catalog.State, error) {
	state, err := d.decodeCatalog(d.Directory.LoadCatalog())
	if !IsDamageError(err) {
		return state, err
	}
	previous, previousErr := d.decodeCatalog(d.Directory.LoadPreviousCatalog())
	if previousErr != nil {
		return nil, err
	}
	d.Logger.Warn("the copy of the catalog is unusable; continuing from the previous one", "error", err)
	return previous, d.Directory.RestorePreviousCatalog()
}

func (d *DurableCopy) decodeCatalog(data []byte, readErr error) (*catalog.State, error) {
	if readErr != nil {
		return nil, readErr
	}
	return d.Cache.State().DecodeSuccessor(data)
}

// IsDamageError reports whether an error of Load means that a file is missing, corrupt or unreadable.
func IsDamageError(err error) bool {
	return errors.Is(err, catalog.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err)
}
