package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/ids"
)

func TestEachVersionFindsItsOwnLogOfAReusedName(t *testing.T) {
	const nameCount = 200
	random := rand.New(rand.NewPCG(1, 2))
	states := []*State{NewState("cluster", Node{Name: "n1"})}
	for version := range 1000 {
		state := states[version]
		name := fmt.Sprint(random.IntN(nameCount))
		delta := &Delta{PutLogs: []Log{NewLog(state.NextLogID, name, []ids.NodeID{1})}}
		if log := state.LogByName(name); log != nil {
			delta = &Delta{DeleteLogs: []ids.LogID{log.ID}}
		}
		states = append(states, state.Apply(delta))
	}
	for _, state := range states {
		expected := map[string]*Log{}
		for _, log := range state.Logs() {
			expected[log.Name] = log
		}
		require.Len(t, expected, state.CountLogs())
		require.Nil(t, state.LogByName(CatalogLogName))
		for number := range nameCount {
			name := fmt.Sprint(number)
			require.Same(t, expected[name], state.LogByName(name), "version=%d", state.Version)
		}
	}
}
