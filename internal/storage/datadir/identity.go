package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// IdentityFormatVersion is the format version of identity.json.
const IdentityFormatVersion = 1

// ErrCorruptIdentity means that identity.json exists and cannot be used.
var ErrCorruptIdentity = errors.New("is corrupt; delete it to make the node join again as an empty one")

// Identity is the content of identity.json. A stored value is never modified.
type Identity struct {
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

// computeChecksum requires that i.Checksum is zero.
func (i Identity) computeChecksum() uint32 {
	data, _ := json.Marshal(i) // No field can fail to encode.
	return crc32.ChecksumIEEE(data)
}

func (i Identity) encode() []byte {
	i.Checksum = i.computeChecksum()
	data, _ := json.MarshalIndent(i, "", "  ")
	return append(data, '\n')
}

// LoadIdentity returns nil if the directory has no identity.
func (d *Directory) LoadIdentity() (*Identity, error) {
	path := d.JoinPath(IdentityFileName)
	data, err := d.readFile(IdentityFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if vfs.IsUnreadable(err) {
		return nil, fmt.Errorf("%s %w: %w", path, ErrCorruptIdentity, err)
	} else if err != nil {
		return nil, err
	}
	loaded := &Identity{}
	if err := json.Unmarshal(data, loaded); err != nil {
		return nil, fmt.Errorf("%s %w: %w", path, ErrCorruptIdentity, err)
	}
	version := loaded.FormatVersion
	loaded.FormatVersion = IdentityFormatVersion
	checksum := loaded.Checksum
	loaded.Checksum = 0
	// If the checksum fits the known version, only the version field is damaged.
	if version > IdentityFormatVersion && checksum != loaded.computeChecksum() {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, version, IdentityFormatVersion)
	}
	if !bytes.Equal(loaded.encode(), data) {
		return nil, fmt.Errorf("%s %w: the checksum does not match", path, ErrCorruptIdentity)
	}
	return loaded, nil
}

// CreateIdentity saves an identity whose disk ID has never voted, so that it has no state to lose.
func (d *Directory) CreateIdentity(created *Identity) error {
	if err := d.RemoveCleanStop(); err != nil {
		return err
	}
	// The absence of the node's subdirectory later proves a loss.
	if err := d.fileSystem.MkdirAll(d.GetNodePath(created.DiskID)); err != nil {
		return err
	}
	if err := d.syncWithParent(); err != nil {
		return err
	}
	if err := d.SaveIdentity(created); err != nil {
		return err
	}
	return d.SaveStamp(created.DiskID)
}

// SaveIdentity replaces identity.json. The stamp no longer matches then, so only a clean stop can exclude a rollback.
func (d *Directory) SaveIdentity(saved *Identity) error {
	return d.replaceFile(IdentityFileName, saved.encode())
}

// UpdateIdentity is SaveIdentity for an unchanged disk ID, and leaves the result of CheckRollback as it was. A copy
// from before a join gets the same node ID again, which may have voted since.
func (d *Directory) UpdateIdentity(updated *Identity) error {
	evidence := d.checkStamp(updated.DiskID)
	if err := d.SaveIdentity(updated); err != nil || evidence != nil {
		return err
	}
	return d.SaveStamp(updated.DiskID)
}
