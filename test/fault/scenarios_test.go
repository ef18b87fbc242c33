package fault

import (
	"flag"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/app/devcluster"
)

var clusterCount = flag.Int("clusters", min(runtime.NumCPU()+1, 8), "number of scenarios that run at the same time")

// largeScenarios start 6 to 12 nodes, and run one after another. Three of them at once overload 2 cores, and busy
// is then the correct answer to an append.
var largeScenarios = []string{
	"growth", "move-all-replicas", "zone-loss", "random", "catalog-down", "removal-without-quorum",
	"empty-disk-refilled",
}

// exclusiveScenarios append 16 KiB values, and overload 2 cores together. They run alone, after the others.
var exclusiveScenarios = []string{"thaw-on-busy-disks", "thaw-on-busy-disks-one-log", "thaw-on-busy-disks-leader"}

// TestScenarios runs every registered scenario at its small size. The scenarios mostly wait, so more of them
// run at once than -parallel would allow on a small machine.
func TestScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("starts node processes")
	}
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	runScenario := func(scenario Scenario) {
		t.Run(scenario.Name, func(t *testing.T) {
			for _, failure := range Execute(t.Context(), scenario, Options{
				Binary: binary, Directories: []string{t.TempDir()}, Logf: t.Logf,
			}) {
				t.Error(failure)
			}
		})
	}
	var group errgroup.Group
	group.SetLimit(*clusterCount)
	group.Go(func() error {
		for _, name := range largeScenarios {
			runScenario(scenarios[name])
		}
		return nil
	})
	for _, scenario := range ListScenarios() {
		if !slices.Contains(largeScenarios, scenario.Name) && !slices.Contains(exclusiveScenarios, scenario.Name) {
			group.Go(func() error {
				runScenario(scenario)
				return nil
			})
		}
	}
	_ = group.Wait() // Failures are reported through t.
	for _, name := range exclusiveScenarios {
		runScenario(scenarios[name])
	}
}
