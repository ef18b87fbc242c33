package fault

import (
	"fmt"
	"math"
	"slices"
	"time"
)

func init() {
	Register("growth", "the cluster grows from 6 to 12 nodes, balances itself and stops moving", runGrowth)
}

// balanceTolerance is the allowed deviation of a node from the mean.
const balanceTolerance = 0.15

// computeDeviation returns the largest distance of a value from the mean, as a fraction of the mean.
func computeDeviation(values []float64) float64 {
	mean := 0.0
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return max(slices.Max(values)-mean, mean-slices.Min(values)) / mean
}

func (r *Run) measureReplicaDeviation(placement map[uint64][]string) float64 {
	counts := make([]float64, len(r.Cluster.Nodes))
	for _, names := range placement {
		for index, node := range r.Cluster.Nodes {
			if slices.Contains(names, node.Name) {
				counts[index]++
			}
		}
	}
	return computeDeviation(counts)
}

// measureLeaderDeviation weighs each log by its share of load. It leaves out a node that leads a log that is
// busier than a node's share.
func (r *Run) measureLeaderDeviation(load *Load) float64 {
	nodeShare := load.cumulativeShares[len(load.Logs)-1] / float64(len(r.Cluster.Nodes))
	var nodeLoads []float64
	for _, node := range r.Cluster.Nodes {
		total, highest := 0.0, 0.0
		for _, log := range r.ListLedLogs(node) {
			share := math.Pow(float64(log.Index+1), -zipfExponent)
			total, highest = total+share, max(highest, share)
		}
		if highest <= nodeShare {
			nodeLoads = append(nodeLoads, total)
		}
	}
	return computeDeviation(nodeLoads)
}

func runGrowth(r *Run) {
	r.StartCluster(Settings{NodeCount: 6})
	load := r.StartMainLoad(r.CreateLogs(Select(r, 60, 2000), 3))
	growthTime := r.Now()
	for range 6 {
		r.AddNode()
	}
	// A test waits only for the replicas: its few logs cannot be spread evenly by load.
	quietDuration := Select(r, 5*time.Second, time.Minute)
	var lastState string
	var lastChangeTime time.Duration
	r.WaitUntil(Select(r, 2*time.Minute, 8*time.Minute), "the cluster is balanced and nothing moves", func() error {
		r.Sleep(Select(r, 500*time.Millisecond, 2*time.Second))
		placement := r.fetchPlacement()
		transferCount := Select(r, 0, r.FetchCounter(MetricTransfers))
		if state := fmt.Sprint(placement, transferCount); state != lastState {
			lastState, lastChangeTime = state, r.Now()
		}
		if deviation := r.measureReplicaDeviation(placement); deviation > balanceTolerance || r.Now() < lastChangeTime+quietDuration {
			return fmt.Errorf("replicaDeviation=%.2f, transferCount=%d, lastChangeTime=%v", deviation, transferCount, lastChangeTime)
		}
		return nil
	})
	r.Require(true, "replica counts within 15% of even", "%.1f%%", 100*r.measureReplicaDeviation(r.fetchPlacement()))
	deviation := r.measureLeaderDeviation(load)
	r.Target(deviation <= balanceTolerance, "leader load within 15% of even", "%.1f%%", 100*deviation)
	r.Require(true, fmt.Sprint("nothing moves for ", quietDuration), "the last move was %.0f s after the growth", (lastChangeTime - growthTime).Seconds())
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
	r.Note("latency", "%s", Summarize(Window{From: growthTime}, load).FormatLatency())
}
