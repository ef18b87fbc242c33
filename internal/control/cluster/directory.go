package cluster

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
)

const (
	lockFileName     = "lock"
	identityFileName = "identity.json"
	stampFileName    = "identity.stamp"
	catalogFileName  = "catalog"

	identityFormatVersion = 1
	clusterIDBytes        = 16
	diskIDBytes           = 8
)

// identity is the content of identity.json. A stored value is never modified.
type identity struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	DiskID        string `json:"disk_id"`
	// ClusterID is empty until the first join, and stays when the node joins again.
	ClusterID string `json:"cluster_id,omitempty"`
	// NodeID is zero until DiskID has joined.
	NodeID ids.NodeID `json:"node_id,omitempty"`
	// FormerDisks has the disk IDs under which this directory ran before it lost state.
	FormerDisks map[ids.NodeID]string `json:"former_disks,omitempty"`
	// Checksum is the CRC-32 of the other fields. It is zero outside of the file.
	Checksum uint32 `json:"checksum"`
}

var errCorruptIdentity = errors.New("is corrupt; delete it to make the node join again as an empty one")

func (i identity) encode() []byte {
	data, _ := json.Marshal(i) // No field can fail to encode.
	i.Checksum = crc32.ChecksumIEEE(data)
	data, _ = json.MarshalIndent(i, "", "  ")
	return append(data, '\n')
}

func generateHexID(byteCount int) string {
	id := make([]byte, byteCount)
	_, _ = rand.Read(id) // Documented never to fail.
	return hex.EncodeToString(id)
}

// dataDirectory is a locked data directory.
type dataDirectory struct {
	path string
	lock *os.File
}

func openDataDirectory(path string) (*dataDirectory, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(path, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("data directory %q is in use by another process", path)
		}
		return nil, fmt.Errorf("lock data directory %q: %w", path, err)
	}
	return &dataDirectory{path: path, lock: lock}, nil
}

func (d *dataDirectory) close() error { return d.lock.Close() }

func (d *dataDirectory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d *dataDirectory) getNodePath(diskID string) string { return d.joinPath("node-" + diskID) }

// loadIdentity returns nil if the directory has no identity.
func (d *dataDirectory) loadIdentity() (*identity, error) {
	path := d.joinPath(identityFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	loaded := &identity{}
	if err := json.Unmarshal(data, loaded); err != nil {
		return nil, fmt.Errorf("%s %w: %w", path, errCorruptIdentity, err)
	}
	if loaded.FormatVersion != identityFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, loaded.FormatVersion, identityFormatVersion)
	}
	if loaded.Checksum = 0; !bytes.Equal(loaded.encode(), data) {
		return nil, fmt.Errorf("%s %w: the checksum does not match", path, errCorruptIdentity)
	}
	return loaded, nil
}

// rebuildIdentity replaces a corrupt identity by what the catalog copy says about the node called name, if that
// node's subdirectory is here. The stamp is not renewed, so the directory is suspect.
func (d *dataDirectory) rebuildIdentity(name string) (*identity, error) {
	state, err := d.loadCatalog()
	if err != nil {
		return nil, err
	}
	rebuilt := &identity{FormatVersion: identityFormatVersion, Name: name, ClusterID: state.ClusterID, FormerDisks: map[ids.NodeID]string{}}
	for _, member := range state.Nodes() {
		if _, err := os.Stat(d.getNodePath(member.DiskID)); err != nil || member.Name != name {
			continue
		}
		if member.State == catalog.NodeReplaced {
			rebuilt.FormerDisks[member.ID] = member.DiskID
		} else {
			rebuilt.NodeID, rebuilt.DiskID = member.ID, member.DiskID
		}
	}
	if rebuilt.NodeID == 0 {
		return nil, fmt.Errorf("the directory has no data of node %q", name)
	}
	return rebuilt, d.replaceFile(identityFileName, rebuilt.encode())
}

// saveIdentity also creates the node's subdirectory, so that its absence later proves a loss.
func (d *dataDirectory) saveIdentity(saved *identity) error {
	if err := os.MkdirAll(d.getNodePath(saved.DiskID), 0o700); err != nil {
		return err
	}
	if err := errors.Join(syncDirectory(filepath.Dir(filepath.Clean(d.path))), syncDirectory(d.path)); err != nil {
		return err
	}
	if err := d.replaceFile(identityFileName, saved.encode()); err != nil {
		return err
	}
	return d.saveStamp()
}

// computeStamp describes the identity file in terms that no file-level copy or restore preserves.
func (d *dataDirectory) computeStamp() (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(d.joinPath(identityFileName), &stat); err != nil {
		return "", fmt.Errorf("stat %s: %w", d.joinPath(identityFileName), err)
	}
	return fmt.Sprintf("v1 inode=%d ctime=%d\n", stat.Ino, stat.Ctim.Nano()), nil
}

func (d *dataDirectory) saveStamp() error {
	stamp, err := d.computeStamp()
	if err != nil {
		return err
	}
	return d.replaceFile(stampFileName, []byte(stamp))
}

// isSuspect reports whether the directory may have been copied or overwritten since saveStamp.
func (d *dataDirectory) isSuspect() bool {
	actual, statErr := d.computeStamp()
	expected, readErr := os.ReadFile(d.joinPath(stampFileName))
	return statErr != nil || readErr != nil || actual != string(expected)
}

func (d *dataDirectory) loadCatalog() (*catalog.State, error) {
	data, err := os.ReadFile(d.joinPath(catalogFileName))
	if err != nil {
		return nil, err
	}
	return catalog.DecodeState(data)
}

func (d *dataDirectory) saveCatalog(state *catalog.State) error {
	return d.replaceFile(catalogFileName, state.Encode())
}

// replaceFile replaces a file's contents atomically and durably.
func (d *dataDirectory) replaceFile(name string, data []byte) error {
	temporaryPath := d.joinPath(name + ".tmp")
	file, err := os.OpenFile(temporaryPath, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, d.joinPath(name)); err != nil {
		return err
	}
	return syncDirectory(d.path)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil // Only a parent can be unreadable, and then this process did not create its child.
	} else if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
