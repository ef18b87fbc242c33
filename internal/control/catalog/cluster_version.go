package catalog

import (
	"fmt"

	"github.com/saltmarsh/weir/internal/ids"
)

// ClusterVersion returns the version whose formats every node can read. It is 1 for the zero State.
func (s *State) ClusterVersion() ids.ClusterVersion {
	return max(s.clusterVersion, ids.ClusterVersion1)
}

// RequireClusterVersion returns an ErrPrecondition that names operation if the cluster version is below required.
func (s *State) RequireClusterVersion(operation string, required ids.ClusterVersion) error {
	if s.ClusterVersion() < required {
		return fmt.Errorf("%w: %s needs cluster version %d; 'weir status' names the nodes that must be upgraded first",
			ErrPrecondition, operation, required)
	}
	return nil
}

// GetMigratedVersion returns the Delta.ClusterVersion that the first delta of this program on s must have, or 0. No
// older program is a peer below ids.MinRollingVersion, so that rise waits for no node.
func (s *State) GetMigratedVersion() ids.ClusterVersion {
	if required := s.ClusterVersion().GetRequiredSupport(); required > s.ClusterVersion() {
		return required
	}
	return 0
}
