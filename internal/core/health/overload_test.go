package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuesOfASharedOverloadGiveNoVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		isLocalRefusing, isPeerRefusing bool
		delay                           time.Duration
		isHealthy                       bool
	}{
		"both refuse":           {true, true, 500 * time.Millisecond, true},
		"only the node refuses": {true, false, 500 * time.Millisecond, false},
		"only the peer refuses": {false, true, 500 * time.Millisecond, false},
		"a stall":               {true, true, overloadDelay, false},
	} {
		peers := observePeers(Report{RoundTrip: time.Millisecond, FsyncDelay: time.Millisecond}, time.Millisecond)
		peers[0].Report.IsRefusing = test.isPeerRefusing
		peers[0].RoundTrip = test.delay
		local := Report{FsyncDelay: test.delay, IsRefusing: test.isLocalRefusing}
		table := classifyFor(&Classifier{Node: 1}, time.Minute, local, peers)
		require.Equal(t, test.isHealthy, table[1].State == Healthy, name)
		require.Equal(t, test.isHealthy, table[2].State == Healthy, name)
	}
}
