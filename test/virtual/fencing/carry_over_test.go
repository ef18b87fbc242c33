package fencing

import (
	"testing"
	"time"

	"github.com/saltmarsh/weir/test/virtual"
	"github.com/saltmarsh/weir/test/virtual/disk"
)

func TestNodeThatJoinsAgainCarriesOverARaisedRetention(t *testing.T) {
	t.Parallel()
	for name, rejoinNode := range map[string]func(fixture, *virtual.Node){
		"lost its WAL": func(f fixture, node *virtual.Node) { f.loseWALs(node) },
		"replaced": func(_ fixture, node *virtual.Node) {
			for _, volume := range []*disk.Disk{disk.New(), node.Disk} {
				node.Kill()
				node.Disk = volume
				node.Start()
				time.Sleep(healTime)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
				f.loseRaisedRetention()
				rejoinNode(f, f.Nodes[1])
				f.requireRetention(2 * time.Hour)
			})
		})
	}
}

// loseRaisedRetention recovers the first node with a retention of one hour, and kills the others with one of two hours.
func (f fixture) loseRaisedRetention() {
	f.setRetention(f.Nodes[0], time.Hour)
	f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
	f.setRetention(f.Nodes[1], 2*time.Hour)
	killNodes(f.Nodes[1:]...)
	f.healPartition()
}

func TestCatalogIsRecoveredAtANodeWithAPendingCarryOver(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		f.loseRaisedRetention()
		added, former := f.AddNode(), f.Nodes[1]
		added.Start()
		time.Sleep(healTime)
		f.Nodes[0].Kill()
		former.Settings.Join = []string{added.Settings.Address}
		former.Start()
		time.Sleep(2 * healTime)
		f.recoverLogs(former, catalogLog)
		f.requireRetention(2 * time.Hour)
	})
}

func TestLastSharedChangeOfSettingsIsNotCarriedOver(t *testing.T) {
	t.Parallel()
	runFixture(t, virtual.Options{}, func(_ *testing.T, f fixture) {
		f.setRetention(f.Nodes[0], 2*time.Hour)
		f.isolateAndRecover(f.Nodes[0], catalogLog, testLog)
		f.waitForReplicas(f.Nodes[0], f.Nodes[0])
		f.setRetention(f.Nodes[0], time.Hour)
		f.healPartition()
		f.requireRetention(time.Hour)
	})
}
