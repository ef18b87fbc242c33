package fencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/test/virtual"
)

// maxMoveTerm allows the first election, a hand-over by the degraded node and by the move's source, and one more.
const maxMoveTerm = 4

func (f fixture) requireFewElections() {
	description, err := f.Admin().DescribeLog(f.newContext(time.Minute), &weirv1.DescribeLogRequest{Name: testLog})
	require.NoError(f.t, err)
	for _, replica := range description.Replicas {
		require.LessOrEqual(f.t, replica.Term, uint64(maxMoveTerm), "node=%s", replica.Node)
	}
}

func TestMoveBesideADegradedVoterEnds(t *testing.T) {
	for name, faults := range map[string]*weirv1.Faults{
		"full-disk":    {DiskFull: new(true)},
		"slow-network": {NetworkDelayNanos: new(int64(200 * time.Millisecond))},
	} {
		// The parity of the last index selects the successor of a degraded leader.
		for appendCount := range 2 {
			for sourceIndex := range 2 {
				t.Run(fmt.Sprintf("%s,appendCount=%d,sourceIndex=%d", name, appendCount, sourceIndex), func(t *testing.T) {
					runFixture(t, virtual.Options{NodeCount: 4, Configure: enableFaults}, func(_ *testing.T, f fixture) {
						f.appendRepeatedly(testLog, appendCount, 1)
						degraded := f.FindLeader(testLog)
						source := f.ListOthers(append(f.ListOthers(f.FindReplicas(testLog)...), degraded)...)[sourceIndex]
						f.setFaults(degraded, faults)
						time.Sleep(healTime)
						f.moveReplicas(f.ListOthers(source))
						f.requireFewElections()
					})
				})
			}
		}
	}
}
