package fault

import (
	"cmp"
	"flag"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/test/machine"
)

var clusterCount = flag.Int("clusters", min(runtime.NumCPU(), 8), "number of scenarios that run at the same time")

// scenarioWeights holds the scenarios that count as several clusters. An overloaded machine makes busy the correct answer
// to an append.
var scenarioWeights = map[string]int{
	// These start 6 to 12 nodes.
	"growth": 2, "move-all-replicas": 2, "zone-loss": 2, "random": 2, "catalog-down": 2, "removal-without-quorum": 2,
	"empty-disk-refilled": 2,
	// These append 16 KiB values, and run alone.
	"thaw-on-busy-disks": math.MaxInt, "thaw-on-busy-disks-one-log": math.MaxInt, "thaw-on-busy-disks-leader": math.MaxInt,
}

// defaultScenarios run without -run: the failures that the service is built for, and one of each other kind.
var defaultScenarios = []string{
	"s1-many-logs", "s2-lag", "s3", "sigkill", "sigstop", "power-loss-all", "bit-flip", "rolling-restart",
}

func TestMain(m *testing.M) { os.Exit(machine.RunExclusive(m.Run)) }

// TestScenarios runs scenarios at their small size: all with machine.RunsLongTests, and otherwise defaultScenarios.
func TestScenarios(t *testing.T) {
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	slots := semaphore.NewWeighted(int64(*clusterCount))
	var running sync.WaitGroup
	for _, scenario := range ListScenarios() {
		if !machine.RunsLongTests() && !slices.Contains(defaultScenarios, scenario.Name) {
			continue
		}
		weight := int64(min(cmp.Or(scenarioWeights[scenario.Name], 1), *clusterCount))
		require.NoError(t, slots.Acquire(t.Context(), weight))
		running.Go(func() {
			defer slots.Release(weight)
			t.Run(scenario.Name, func(t *testing.T) {
				options := Options{Binary: binary, Directories: []string{t.TempDir()}, Logf: t.Logf}
				for _, failure := range Execute(t.Context(), scenario, options) {
					t.Error(failure)
				}
			})
		})
	}
	running.Wait()
}
