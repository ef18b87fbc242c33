package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/saltmarsh/weir/internal/ids"
)

// BenchmarkPlacementCosts reports what the placement costs for 2,000 logs, a fifth of them with five replicas.
func BenchmarkPlacementCosts(b *testing.B) {
	for _, nodeCount := range []int{7, 60, 61} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			for b.Loop() {
				reportPlacementCosts(b, nodeCount)
			}
		})
	}
}

func reportPlacementCosts(b *testing.B, nodeCount int) {
	allNodes := newRotatingNodes(2*nodeCount, 3)
	nodes := allNodes[:nodeCount]
	logs := placeMixedLogs(b, nodes)
	noLoads := make([]float64, len(logs))
	balanceLogs(b, nodes, logs, noLoads)
	b.ReportMetric(float64(measureLayout(b, nodes, logs).maxPeerCount), "peers")
	b.ReportMetric(float64(balanceLogs(b, allNodes[:nodeCount+1], slices.Clone(logs), noLoads)), "copies-to-add-one")
	b.ReportMetric(float64(balanceLogs(b, allNodes, slices.Clone(logs), noLoads)), "copies-to-double")
	for _, exponent := range []float64{0.8, 1.2} {
		loads := drawZipfLoads(len(logs), 400_000, exponent)
		balanced := slices.Clone(logs)
		balanceLogs(b, nodes, balanced, loads)
		b.ReportMetric(computeMaxLoad(nodeCount, logs, loads), fmt.Sprint("initial-load-at-", exponent))
		b.ReportMetric(computeMaxLoad(nodeCount, balanced, loads), fmt.Sprint("balanced-load-at-", exponent))
	}
	for _, failureCount := range []int{2, 3, 6} {
		reportMajorityLosses(b, logs, nodeCount, failureCount)
	}
}

func reportMajorityLosses(b *testing.B, logs [][]ids.NodeID, nodeCount, failureCount int) {
	const drawCount = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	var totalCount, maxCount, affectedDrawCount int
	for range drawCount {
		ranks := random.Perm(nodeCount)
		lostCount := 0
		for _, members := range logs {
			downCount := 0
			for _, id := range members {
				if ranks[id-1] < failureCount {
					downCount++
				}
			}
			if 2*downCount > len(members) {
				lostCount++
			}
		}
		totalCount += lostCount
		maxCount = max(maxCount, lostCount)
		affectedDrawCount += min(lostCount, 1)
	}
	prefix := fmt.Sprint("fail-", failureCount)
	b.ReportMetric(float64(totalCount)/drawCount, prefix+"-mean-logs")
	b.ReportMetric(float64(maxCount), prefix+"-max-logs")
	b.ReportMetric(100*float64(affectedDrawCount)/drawCount, prefix+"-%-of-draws")
}
