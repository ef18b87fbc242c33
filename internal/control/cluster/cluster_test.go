package cluster

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/control/catalog"
)

func TestAnnouncedAddressThatIsNeverRecordedExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := Open(Config{Name: "n2", DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, c.Close()) }()
		state := catalog.NewState("cluster", catalog.Node{Name: "n1", Address: "recorded:1"})
		announced := *state.Node(1)
		announced.Address = "announced:1"
		c.announcedNodes.Store(announced.ID, announcement{announced, time.Now()})
		require.Equal(t, "announced:1", c.lookUpNode(state, 1).Address)
		time.Sleep(announcementExpiry)
		require.Equal(t, "recorded:1", c.lookUpNode(state, 1).Address)
	})
}
