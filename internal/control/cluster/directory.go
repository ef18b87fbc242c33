package cluster

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

const (
	clusterIDBytes = 16
	diskIDBytes    = 8
)

func generateHexID(byteCount int) string {
	id := make([]byte, byteCount)
	_, _ = rand.Read(id) // Documented never to fail.
	return hex.EncodeToString(id)
}

// rebuildIdentity replaces a corrupt identity by what the catalog copy says about this node, if that node's
// subdirectory is here. The stamp is not renewed, so the directory is suspect.
func (c *Cluster) rebuildIdentity() (*datadir.Identity, error) {
	state, err := c.loadCatalog()
	if err != nil {
		return nil, err
	}
	rebuilt := &datadir.Identity{
		FormatVersion: datadir.IdentityFormatVersion, Name: c.config.Name, ClusterID: state.ClusterID,
		FormerDisks: map[ids.NodeID]string{},
	}
	for _, member := range state.Nodes() {
		if member.Name != c.config.Name || c.directory.IsNodeMissing(member.DiskID) {
			continue
		}
		if member.State == catalog.NodeReplaced {
			rebuilt.FormerDisks[member.ID] = member.DiskID
		} else {
			rebuilt.NodeID, rebuilt.DiskID = member.ID, member.DiskID
		}
	}
	if rebuilt.NodeID == 0 {
		return nil, fmt.Errorf("the directory has no data of node %q", c.config.Name)
	}
	return rebuilt, c.directory.RepairIdentity(rebuilt)
}

func (c *Cluster) loadCatalog() (*catalog.State, error) {
	data, err := c.directory.LoadCatalog()
	if err != nil {
		return nil, err
	}
	return catalog.DecodeState(data)
}
