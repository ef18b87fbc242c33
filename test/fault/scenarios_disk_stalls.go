package fault

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

func init() {
	Register("common-disk-stalls", "all disks stall together, each for 50 to 700 ms", runCommonDiskStalls)
}

// stallDisks blocks the fsyncs of all nodes at once, and releases them one by one, as a shared disk's queue does.
func stallDisks(r *Run, random *rand.Rand) {
	nodes := slices.Clone(r.Cluster.Nodes)
	durations := map[*Node]time.Duration{}
	for _, node := range nodes {
		durations[node] = time.Duration(50+random.IntN(650)) * time.Millisecond
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return cmp.Compare(durations[a], durations[b]) })
	startTime := r.Now()
	r.SetFaults(NewFsyncDelay(time.Minute), nodes...)
	for _, node := range nodes {
		r.Sleep(startTime + durations[node] - r.Now())
		r.ClearFaults(node)
	}
}

func runCommonDiskStalls(r *Run) {
	r.StartCluster(Settings{})
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	countElections := r.TrackCounter(MetricElections)
	countTransfers := r.TrackCounter(MetricTransfers)
	random := rand.New(rand.NewPCG(r.Seed, 0))
	stallCount := 0
	for endTime := r.Now() + r.SelectDuration(4*time.Second, time.Minute); r.Now() < endTime; stallCount++ {
		stallDisks(r, random)
		r.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
	}
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
	r.RequireNoElection(countElections)
	// Balancing may move a few of the busiest logs. A node that gives up its leaders moves a third of all.
	transferCount := countTransfers()
	r.Target(transferCount*20 <= int64(len(r.Logs)), "at most 5% of the logs change their leader",
		"%d transfers in %d stalls", transferCount, stallCount)
}
