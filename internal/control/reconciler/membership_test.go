package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/node"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

func TestNodeGivesUpAnIDThatBelongsToAnotherDisk(t *testing.T) {
	state := catalog.NewState("cluster", catalog.Node{Name: "n1", DiskID: "first"})
	r := &reconciler{Config: Config{
		Identity:         &datadir.Identity{NodeID: state.Nodes()[0].ID, DiskID: "first"},
		CheckReplacement: func(*catalog.State) error { return nil },
	}}
	require.NoError(t, r.checkMembership(state))
	r.Identity.DiskID = "second"
	require.ErrorIs(t, r.checkMembership(state), node.ErrStateLost)
}
