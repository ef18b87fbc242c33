package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/saltmarsh/weir/internal/ids"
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

func (i Identity) encode() []byte {
	data, _ := json.Marshal(i) // No field can fail to encode.
	i.Checksum = crc32.ChecksumIEEE(data)
	data, _ = json.MarshalIndent(i, "", "  ")
	return append(data, '\n')
}

// LoadIdentity returns nil if the directory has no identity.
func (d *Directory) LoadIdentity() (*Identity, error) {
	path := d.JoinPath(IdentityFileName)
	data, err := d.readFile(IdentityFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	loaded := &Identity{}
	if err := json.Unmarshal(data, loaded); err != nil {
		return nil, fmt.Errorf("%s %w: %w", path, ErrCorruptIdentity, err)
	}
	if loaded.FormatVersion != IdentityFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, loaded.FormatVersion, IdentityFormatVersion)
	}
	if loaded.Checksum = 0; !bytes.Equal(loaded.encode(), data) {
		return nil, fmt.Errorf("%s %w: the checksum does not match", path, ErrCorruptIdentity)
	}
	return loaded, nil
}

// SaveIdentity also creates the node's subdirectory, so that its absence later proves a loss.
func (d *Directory) SaveIdentity(saved *Identity) error {
	if err := d.fileSystem.MkdirAll(d.GetNodePath(saved.DiskID)); err != nil {
		return err
	}
	if err := d.syncWithParent(); err != nil {
		return err
	}
	if err := d.RepairIdentity(saved); err != nil {
		return err
	}
	return d.SaveStamp()
}

// RepairIdentity replaces identity.json without renewing the stamp, so the directory is suspect.
func (d *Directory) RepairIdentity(rebuilt *Identity) error {
	return d.replaceFile(IdentityFileName, rebuilt.encode())
}
