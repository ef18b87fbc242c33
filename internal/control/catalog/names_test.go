package catalog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestNamesThatVersion3RefusesNeedClusterVersion4(t *testing.T) {
	version3 := new(State).Apply(&Delta{ClusterVersion: ids.ClusterVersion3})
	version4 := version3.Apply(&Delta{ClusterVersion: ids.ClusterVersion4})
	for _, test := range []struct {
		check                          func(state *State, kind, name string) error
		addedInVersion4, alwaysInvalid []string
	}{
		{
			(*State).CheckNewLogName, []string{"_schemas", "__debezium-heartbeat.x", ".a", "-a", "...", strings.Repeat("x", 255)},
			[]string{"", ".", "..", "a/b", "a b", "é", CatalogLogName, "_kafka-groups-9", "_weir-a", strings.Repeat("x", 256)},
		},
		{
			(*State).CheckCursorName, []string{"orders:v1", "team/app", "_internal", "my group", "é", strings.Repeat("x", 255)},
			[]string{"", "a\n", "\x1b[2J", "\xff", "a\u202e", strings.Repeat("x", 256)},
		},
	} {
		for _, state := range []*State{version3, version4} {
			require.NoError(t, test.check(state, "log", "Merchant-7.eu_west"))
			require.NoError(t, test.check(state, "log", strings.Repeat("x", MaxNameLength)))
			for _, name := range test.alwaysInvalid {
				require.ErrorIs(t, test.check(state, "log", name), ErrInvalidArgument, "name=%q", name)
			}
		}
		for _, name := range test.addedInVersion4 {
			require.ErrorContains(t, test.check(version3, "log", name), "need cluster version 4", "name=%q", name)
			require.NoError(t, test.check(version4, "log", name))
		}
	}
}
