package fault

import (
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

func init() {
	Register("growth", "the cluster grows from 6 to 12 nodes, balances itself and stops moving", runGrowth)
	Register("move-all-replicas",
		"three nodes are decommissioned at once, so every log changes all its replicas in one step", runMoveAllReplicas)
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

// measureReplicaDeviation weighs each log by its share of a Zipf load. An exponent of 0 compares the counts.
func (r *Run) measureReplicaDeviation(placement map[uint64][]string, exponent float64) float64 {
	totals := make([]float64, len(r.Cluster.Nodes))
	for _, log := range r.Logs {
		for index, node := range r.Cluster.Nodes {
			if slices.Contains(placement[log.ID], node.Name) {
				totals[index] += math.Pow(float64(log.Index+1), -exponent)
			}
		}
	}
	return computeDeviation(totals)
}

// measureLeaderDeviation weighs each log by its share of load. It leaves out a node that leads a log that is
// busier than a node's share.
func (r *Run) measureLeaderDeviation(load *Load) float64 {
	nodeShare := load.cumulativeShares[len(load.Logs)-1] / float64(len(r.Cluster.Nodes))
	var nodeLoads []float64
	for _, node := range r.Cluster.Nodes {
		total := 0.0
		highest := 0.0
		for _, log := range r.ListLedLogs(node) {
			share := math.Pow(float64(log.Index+1), -zipfExponent)
			total += share
			highest = max(highest, share)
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
			lastState = state
			lastChangeTime = r.Now()
		}
		if deviation := r.measureReplicaDeviation(placement, 0); deviation > balanceTolerance || r.Now() < lastChangeTime+quietDuration {
			return fmt.Errorf("replicaDeviation=%.2f, transferCount=%d, lastChangeTime=%v",
				deviation, transferCount, lastChangeTime)
		}
		return nil
	})
	placement := r.fetchPlacement()
	r.Require(true, "replica counts within 15% of even", "%.1f%%", 100*r.measureReplicaDeviation(placement, 0))
	deviation := r.measureReplicaDeviation(placement, zipfExponent)
	r.ExpectAtFullSize(deviation <= balanceTolerance, "replica load within 15% of even", "%.1f%%", 100*deviation)
	deviation = r.measureLeaderDeviation(load)
	r.ExpectAtFullSize(deviation <= balanceTolerance, "leader load within 15% of even", "%.1f%%", 100*deviation)
	r.Require(true, fmt.Sprint("nothing moves for ", quietDuration), "the last move was %.0f s after the growth",
		(lastChangeTime - growthTime).Seconds())
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
	r.Note("latency", "%s", Summarize(Window{From: growthTime}, load).FormatLatency())
}

// runMoveAllReplicas covers the kind of move that balancing makes only in clusters of more than 17 nodes.
func runMoveAllReplicas(r *Run) {
	r.StartCluster(Settings{})
	load := r.StartMainLoad(r.CreateLogs(r.getMainLogCount(), 3))
	formerNodes := slices.Clone(r.Cluster.Nodes)
	for range formerNodes {
		r.AddNode()
	}
	startTime := r.Now()
	countElections := r.TrackCounter(MetricElections)
	var group errgroup.Group
	for _, node := range formerNodes {
		group.Go(func() error {
			if output, err := r.RunCommand("node", "decommission", node.Name); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	r.CheckError(group.Wait(), "decommission")
	r.Note("decommissioned", "in %.1f s, with %d elections other than transfers",
		(r.Now() - startTime).Seconds(), countElections())
	load.WaitForAcknowledgements(2 * load.Rate)
	r.StopLoads()
	r.ExpectNoMiss(load, Window{})
	r.Note("latency", "%s", Summarize(Window{From: startTime}, load).FormatLatency())
}
