package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/storage/datadir"
)

func TestAnnouncedAddressThatIsNeverRecordedExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, state := &Cluster{}, catalog.NewState("cluster", catalog.Node{Name: "n1", Address: "recorded:1"})
		c.identity.Store(&datadir.Identity{NodeID: 2})
		announced := *state.Node(1)
		announced.Address = "announced:1"
		c.announcedNodes.Store(announced.ID, announcement{announced, time.Now()})
		require.Equal(t, "announced:1", c.lookUpNode(state, 1).Address)
		time.Sleep(announcementExpiry)
		require.Equal(t, "recorded:1", c.lookUpNode(state, 1).Address)
	})
}
