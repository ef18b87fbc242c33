package fault

import (
	"flag"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/saltmarsh/weir/internal/devcluster"
)

var clusterCount = flag.Int("clusters", min(runtime.NumCPU()+1, 8), "number of scenarios that run at the same time")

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
	var group errgroup.Group
	group.SetLimit(*clusterCount)
	for _, scenario := range ListScenarios() {
		group.Go(func() error {
			t.Run(scenario.Name, func(t *testing.T) {
				for _, failure := range Execute(t.Context(), scenario, Options{Binary: binary, Directories: []string{t.TempDir()}, Logf: t.Logf}) {
					t.Error(failure)
				}
			})
			return nil
		})
	}
	_ = group.Wait() // Failures are reported through t.
}
