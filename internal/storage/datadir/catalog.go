package datadir

import (
	"errors"
	"io/fs"

	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// LoadCatalog returns the encoded copy of the catalog.
func (d *Directory) LoadCatalog() ([]byte, error) { return d.readFile(CatalogFileName) }

// LoadPreviousCatalog returns the copy that the last SaveCatalog replaced.
func (d *Directory) LoadPreviousCatalog() ([]byte, error) { return d.readFile(previousCatalogFileName) }

// RestorePreviousCatalog replaces a damaged copy by the previous one, which the next SaveCatalog then keeps.
func (d *Directory) RestorePreviousCatalog() error {
	return d.fileSystem.Rename(d.JoinPath(previousCatalogFileName), d.JoinPath(CatalogFileName))
}

// LoadCatalogChanges returns the argument of the last SaveCatalogChanges, which may precede the last SaveCatalog.
func (d *Directory) LoadCatalogChanges() ([]byte, error) { return d.readFile(catalogChangesFileName) }

// SaveCatalogChanges replaces the changes to the copy of the catalog, durably and atomically.
func (d *Directory) SaveCatalogChanges(encoded []byte) error {
	return d.replaceFile(catalogChangesFileName, encoded)
}

// LoadPreUpgradeCatalog returns the argument of the last SavePreUpgradeCatalog.
func (d *Directory) LoadPreUpgradeCatalog() ([]byte, error) {
	return d.readFile(preUpgradeCatalogFileName)
}

// SavePreUpgradeCatalog replaces the last catalog of an earlier cluster version, durably and atomically.
func (d *Directory) SavePreUpgradeCatalog(encoded []byte) error {
	return d.replaceFile(preUpgradeCatalogFileName, encoded)
}

// SaveCatalog replaces the copy of the catalog durably. After an interrupted call, the old copy may exist only as the
// previous one.
func (d *Directory) SaveCatalog(encoded []byte) error {
	path := d.JoinPath(CatalogFileName)
	temporaryPath := path + ".tmp"
	if err := vfs.WriteFile(d.fileSystem, temporaryPath, encoded); err != nil {
		return err
	}
	err := d.fileSystem.Rename(path, d.JoinPath(previousCatalogFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return d.fileSystem.SyncDirectory(d.path)
}
