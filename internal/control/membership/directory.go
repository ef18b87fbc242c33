package membership

import (
	"errors"
	"fmt"
	"maps"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

const (
	ClusterIDBytes = 16
	diskIDBytes    = 8
)

// loadMembership reads the identity and the catalog copy, or gives an empty directory its identity.
func (m *Member) loadMembership() error {
	if err := m.loadIdentity(); err != nil {
		return err
	}
	self := m.identity.Load()
	if self.Name != m.config.Name {
		return fmt.Errorf("data directory %q belongs to node %q, not %q",
			m.config.Directory.Path(), self.Name, m.config.Name)
	}
	if self.ClusterID == "" {
		return nil
	}
	state, err := m.config.DurableCopy.Load()
	switch {
	case catalogsync.IsDamageError(err):
		m.config.Logger.Warn("no copy of the catalog is usable; fetching it from the --join addresses", "error", err)
	case err != nil:
		return fmt.Errorf("load %s: %w", m.config.Directory.JoinPath(datadir.CatalogFileName), err)
	case state.ClusterID != self.ClusterID:
		return fmt.Errorf("data directory %q has the identity of cluster %s and the catalog of cluster %s",
			m.config.Directory.Path(), self.ClusterID, state.ClusterID)
	case state.NextNodeID <= self.NodeID:
		m.config.Logger.Warn("the copy of the catalog is from before this node joined; fetching it from the --join addresses")
	default:
		m.config.Cache.InstallState(state)
	}
	return nil
}

// loadIdentity sets m.identity from identity.json or, if that is missing or corrupt, from the catalog copy.
func (m *Member) loadIdentity() error {
	self, loadErr := m.config.Directory.LoadIdentity()
	if self != nil {
		m.identity.Store(self)
		return nil
	}
	if loadErr != nil && !errors.Is(loadErr, datadir.ErrCorruptIdentity) {
		return loadErr
	}
	state, err := m.config.DurableCopy.Load()
	if err == nil && m.findLocalNode(state) != nil {
		return m.rebuildIdentity(state)
	}
	if loadErr != nil {
		return errors.Join(loadErr, fmt.Errorf("no catalog file names a subdirectory of node %q", m.config.Name), err)
	}
	return m.createIdentity(datadir.Identity{FormatVersion: datadir.IdentityFormatVersion, Name: m.config.Name})
}

// createIdentity saves self under a new disk ID that has not joined.
func (m *Member) createIdentity(self datadir.Identity) error {
	self.NodeID = 0
	self.DiskID = ids.GenerateHexID(diskIDBytes)
	if err := m.config.Directory.CreateIdentity(&self); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	m.identity.Store(&self)
	return nil
}

// findLocalNode returns the node that has this node's name in state, if its subdirectory is here.
func (m *Member) findLocalNode(state *catalog.State) *catalog.Node {
	member := state.NodeByName(m.config.Name)
	if member == nil || m.config.Directory.IsNodeMissing(member.DiskID) {
		return nil
	}
	return member
}

// HasLaterDisk reports whether this directory has joined again since its identity was written, which is then a copy.
func (m *Member) HasLaterDisk(state *catalog.State) bool {
	member := m.findLocalNode(state)
	return member != nil && member.ID > m.Identity().NodeID
}

// rebuildIdentity replaces the identity by that of findLocalNode(state), which must exist.
func (m *Member) rebuildIdentity(state *catalog.State) error {
	self := m.findLocalNode(state)
	m.config.Logger.Warn("rebuilding a missing, corrupt or outdated identity file from the catalog", "node_id", self.ID)
	formerDisks := map[ids.NodeID]string{}
	for _, member := range state.Nodes() {
		if member.Name == self.Name && member.ID != self.ID && !m.config.Directory.IsNodeMissing(member.DiskID) {
			formerDisks[member.ID] = member.DiskID
		}
	}
	rebuilt := &datadir.Identity{
		FormatVersion: datadir.IdentityFormatVersion, Name: self.Name, DiskID: self.DiskID,
		ClusterID: state.ClusterID, NodeID: self.ID, FormerDisks: formerDisks,
	}
	if err := m.config.Directory.SaveIdentity(rebuilt); err != nil {
		return fmt.Errorf("save identity: %w", err)
	}
	m.identity.Store(rebuilt)
	return nil
}

// adoptMembership records that this node is id in state. The caller holds identityMutex.
func (m *Member) adoptMembership(state *catalog.State, id ids.NodeID) error {
	self := *m.identity.Load()
	if self.ClusterID != "" && self.ClusterID != state.ClusterID {
		return fmt.Errorf("joined cluster %s, but this node belongs to cluster %s", state.ClusterID, self.ClusterID)
	}
	if err := m.config.DurableCopy.Save(state); err != nil {
		return fmt.Errorf("save catalog: %w", err)
	}
	if self.NodeID != id {
		self.ClusterID = state.ClusterID
		self.NodeID = id
		if err := m.config.Directory.UpdateIdentity(&self); err != nil {
			return fmt.Errorf("save identity: %w", err)
		}
		m.identity.Store(&self)
	}
	m.config.Cache.InstallState(state)
	return nil
}

// AbandonIdentity gives up the node ID of a disk that has lost state. Its files stay until it is replaced.
func (m *Member) AbandonIdentity() error {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	if state := m.config.Cache.State(); m.HasLaterDisk(state) {
		if err := m.config.DurableCopy.Save(state); err != nil {
			return fmt.Errorf("save catalog: %w", err)
		}
		return m.rebuildIdentity(state)
	}
	self := *m.identity.Load()
	formerDisks := map[ids.NodeID]string{self.NodeID: self.DiskID}
	maps.Copy(formerDisks, self.FormerDisks)
	self.FormerDisks = formerDisks
	return m.createIdentity(self)
}

// RecoverCatalog makes this node the only voter of a new history of the catalog, which continues from the cached copy.
func (m *Member) RecoverCatalog() error {
	m.identityMutex.Lock()
	defer m.identityMutex.Unlock()
	self := m.config.DescribeSelf()
	state := m.config.Cache.State()
	if self.ID != 0 && state.Node(self.ID) == nil {
		return fmt.Errorf("%w: node %s has been removed from the cluster", catalog.ErrPrecondition, self.Name)
	}
	state, err := m.applyCarryOver(state.RecoverFromCopy(self))
	if err != nil {
		return err
	}
	// A running node's reconciler saves the state before it starts the replica.
	if self.ID != 0 {
		m.config.Cache.InstallState(state)
		return nil
	}
	return m.adoptMembership(state, state.NodeByDisk(self.DiskID).ID)
}
