package store

// A log's key file holds the idempotency keys that its checkpoint needs of removed segments. The caller defines its
// contents, which a checksum follows. The file belongs to no store, because a store may have no segment file left.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	keyFileSuffix   = ".keys"
	temporarySuffix = ".tmp"
)

func (d *Directory) getKeyFilePath(log ids.LogID) string {
	return filepath.Join(d.options.Path, strconv.FormatUint(uint64(log), 16)+keyFileSuffix)
}

// adoptKeyFile registers fileName if it is a key file, complete or not.
func (d *Directory) adoptKeyFile(fileName string) {
	if text, isKeyFile := strings.CutSuffix(strings.TrimSuffix(fileName, temporarySuffix), keyFileSuffix); isKeyFile {
		if log, err := strconv.ParseUint(text, 16, 64); err == nil {
			d.keyFileLogs.Store(ids.LogID(log), true)
		}
	}
}

// WriteKeyFile durably replaces the key file of log. A failure or a crash leaves the old or the new contents.
func (d *Directory) WriteKeyFile(log ids.LogID, contents []byte) error {
	path := d.getKeyFilePath(log)
	d.keyFileLogs.Store(log, true)
	err := vfs.WriteFile(d.options.FS, path+temporarySuffix,
		binary.LittleEndian.AppendUint64(contents, xxh3.HashSeed(contents, uint64(log))))
	if err == nil {
		err = d.options.FS.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		return errors.Join(err, ignoreMissing(d.options.FS.Remove(path+temporarySuffix)))
	}
	// Unlike vfs.WriteFileAtomic, this keeps a failure for later calls of Sync.
	return d.syncRenames()
}

// ReadKeyFile returns the contents of the key file of log, or ErrCorrupt if that is missing or damaged.
func (d *Directory) ReadKeyFile(log ids.LogID) ([]byte, error) {
	path := d.getKeyFilePath(log)
	data, err := vfs.ReadFile(d.options.FS, path)
	if errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return nil, err
	}
	sizeBytes := len(data) - checksumSize
	if sizeBytes < 0 || binary.LittleEndian.Uint64(data[sizeBytes:]) != xxh3.HashSeed(data[:sizeBytes], uint64(log)) {
		return nil, fmt.Errorf("%s: %w: checksum mismatch", path, ErrCorrupt)
	}
	return data[:sizeBytes], nil
}

// HasKeyFile reports whether log may have a key file. It does not block.
func (d *Directory) HasKeyFile(log ids.LogID) bool {
	_, found := d.keyFileLogs.Load(log)
	return found
}

// ListKeyFileLogs returns the logs for which HasKeyFile is true.
func (d *Directory) ListKeyFileLogs() (logs []ids.LogID) {
	for log := range d.keyFileLogs.Range {
		logs = append(logs, log.(ids.LogID))
	}
	return logs
}

// RemoveKeyFile deletes the key file of log, if it has one. It must not run during a WriteKeyFile for that log.
func (d *Directory) RemoveKeyFile(log ids.LogID) error {
	if _, found := d.keyFileLogs.LoadAndDelete(log); !found {
		return nil
	}
	path := d.getKeyFilePath(log)
	return errors.Join(ignoreMissing(d.options.FS.Remove(path+temporarySuffix)), ignoreMissing(d.options.FS.Remove(path)))
}
