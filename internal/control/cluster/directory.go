package cluster

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
	"github.com/saltmarsh/weir/internal/storage/vfs"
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

// loadMembership reads the identity and the catalog copy, or gives an empty directory its identity.
func (c *Cluster) loadMembership() error {
	if err := c.loadIdentity(); err != nil {
		return err
	}
	self := c.identity.Load()
	if self.Name != c.config.Name {
		return fmt.Errorf("data directory %q belongs to node %q, not %q", c.directory.Path(), self.Name, c.config.Name)
	}
	if self.ClusterID == "" {
		return nil
	}
	state, err := c.loadCatalog()
	switch {
	case isDamageError(err):
		c.logger.Warn("no copy of the catalog is usable; fetching it from the --join addresses", "error", err)
	case err != nil:
		return fmt.Errorf("load %s: %w", c.directory.JoinPath(datadir.CatalogFileName), err)
	case state.ClusterID != self.ClusterID:
		return fmt.Errorf("data directory %q has the identity of cluster %s and the catalog of cluster %s",
			c.directory.Path(), self.ClusterID, state.ClusterID)
	case state.NextNodeID <= self.NodeID:
		c.logger.Warn("the copy of the catalog is from before this node joined; fetching it from the --join addresses")
	default:
		c.catalog.installState(state)
	}
	return nil
}

// loadIdentity sets c.identity from identity.json or, if that is missing or corrupt, from the catalog copy.
func (c *Cluster) loadIdentity() error {
	self, loadErr := c.directory.LoadIdentity()
	if self != nil {
		c.identity.Store(self)
		return nil
	}
	if loadErr != nil && !errors.Is(loadErr, datadir.ErrCorruptIdentity) {
		return loadErr
	}
	state, err := c.loadCatalog()
	if err == nil && c.findLocalNode(state) != nil {
		return c.rebuildIdentity(state)
	}
	if loadErr != nil {
		return errors.Join(loadErr, fmt.Errorf("no catalog file names a subdirectory of node %q", c.config.Name), err)
	}
	return c.createIdentity(datadir.Identity{FormatVersion: datadir.IdentityFormatVersion, Name: c.config.Name})
}

// createIdentity saves self under a new disk ID that has not joined.
func (c *Cluster) createIdentity(self datadir.Identity) error {
	self.NodeID = 0
	self.DiskID = generateHexID(diskIDBytes)
	if err := c.directory.CreateIdentity(&self); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	c.identity.Store(&self)
	return nil
}

// findLocalNode returns the node that has this node's name in state, if its subdirectory is here.
func (c *Cluster) findLocalNode(state *catalog.State) *catalog.Node {
	member := state.NodeByName(c.config.Name)
	if member == nil || c.directory.IsNodeMissing(member.DiskID) {
		return nil
	}
	return member
}

// hasLaterDisk reports whether this directory has joined again since its identity was written, which is then a copy.
func (c *Cluster) hasLaterDisk(state *catalog.State) bool {
	member := c.findLocalNode(state)
	return member != nil && member.ID > c.NodeID()
}

// rebuildIdentity replaces the identity by that of findLocalNode(state), which must exist.
func (c *Cluster) rebuildIdentity(state *catalog.State) error {
	self := c.findLocalNode(state)
	c.logger.Warn("rebuilding a missing, corrupt or outdated identity file from the catalog", "node_id", self.ID)
	formerDisks := map[ids.NodeID]string{}
	for _, member := range state.Nodes() {
		if member.Name == self.Name && member.ID != self.ID && !c.directory.IsNodeMissing(member.DiskID) {
			formerDisks[member.ID] = member.DiskID
		}
	}
	rebuilt := &datadir.Identity{
		FormatVersion: datadir.IdentityFormatVersion, Name: self.Name, DiskID: self.DiskID,
		ClusterID: state.ClusterID, NodeID: self.ID, FormerDisks: formerDisks,
	}
	if err := c.directory.SaveIdentity(rebuilt); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	c.identity.Store(rebuilt)
	return nil
}

// adoptMembership records that this node is id in state. The caller holds identityMutex.
func (c *Cluster) adoptMembership(state *catalog.State, id ids.NodeID) error {
	self := *c.identity.Load()
	if self.ClusterID != "" && self.ClusterID != state.ClusterID {
		return fmt.Errorf("joined cluster %s, but this node belongs to cluster %s", state.ClusterID, self.ClusterID)
	}
	if err := c.directory.SaveCatalog(state.Encode()); err != nil {
		return fmt.Errorf("save catalog: %w", err)
	}
	if self.NodeID != id {
		self.ClusterID = state.ClusterID
		self.NodeID = id
		if err := c.directory.UpdateIdentity(&self); err != nil {
			return fmt.Errorf("save identity: %w", err)
		}
		c.identity.Store(&self)
	}
	c.catalog.installState(state)
	return nil
}

// abandonIdentity gives up the node ID of a disk that has lost state. Its files stay until it is replaced.
func (c *Cluster) abandonIdentity() error {
	c.identityMutex.Lock()
	defer c.identityMutex.Unlock()
	if state := c.Catalog(); c.hasLaterDisk(state) {
		if err := c.directory.SaveCatalog(state.Encode()); err != nil {
			return fmt.Errorf("save catalog: %w", err)
		}
		return c.rebuildIdentity(state)
	}
	self := *c.identity.Load()
	formerDisks := map[ids.NodeID]string{self.NodeID: self.DiskID}
	maps.Copy(formerDisks, self.FormerDisks)
	self.FormerDisks = formerDisks
	return c.createIdentity(self)
}

// loadCatalog returns the copy of the catalog or, if that is damaged, the one before it; see session.isOutdated.
func (c *Cluster) loadCatalog() (*catalog.State, error) {
	state, err := decodeCatalog(c.directory.LoadCatalog())
	if !isDamageError(err) {
		return state, err
	}
	previous, previousErr := decodeCatalog(c.directory.LoadPreviousCatalog())
	if previousErr != nil {
		return nil, err
	}
	c.logger.Warn("the copy of the catalog is unusable; continuing from the previous one", "error", err)
	return previous, c.directory.RestorePreviousCatalog()
}

func decodeCatalog(data []byte, readErr error) (*catalog.State, error) {
	if readErr != nil {
		return nil, readErr
	}
	return catalog.DecodeState(data)
}

func isDamageError(err error) bool {
	return errors.Is(err, catalog.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || vfs.IsUnreadable(err)
}
