package placement

import "slices"

const (
	// A replica count that differs from the mean by more than countTolerance weighs excessCountWeight times more.
	// Within the tolerance, a node with busy logs exchanges others for the quietest ones.
	countTolerance    = 0.04
	excessCountWeight = 60
	// minMeanLoad is the least mean load per node by which loads are scaled, in appends per second. Differences
	// far below it are not worth a copy of a log.
	minMeanLoad = 2000
	// A log borrows a node outside its group only if that has borrowingMargin replicas fewer, and borrowingTolerance of
	// the mean, beyond countTolerance. The count weighs little for a busy log, so only quiet logs cross groups.
	borrowingMargin    = 2
	borrowingTolerance = 0.01
)

func (p *Placer) computeMeans() (replicaCount, load float64) {
	nodeCount := float64(max(1, p.totalNodeCount))
	return float64(max(1, p.totalReplicaCount)) / nodeCount, p.totalLoad / nodeCount
}

// rater computes the utilisation of nodes for one log: the mean of a node's replica count and its load, each
// relative to the cluster's mean, and weighted by how much the log adds to each. Utilisation is the marginal cost of
// a convex function of all counts and loads. A move to a node of lower utilisation lowers that function, so under
// a constant load balancing terminates.
type rater struct {
	countFactor, loadFactor float64
	meanCount, load         float64
	// borrowingCost is the utilisation that one member outside the group of the others is worth.
	borrowingCost float64
	// counted are the nodes whose totals include the log. Utilisation excludes it.
	counted []*ringNode
}

func (p *Placer) newRater(load float64, counted []*ringNode) rater {
	meanCount, meanLoad := p.computeMeans()
	meanLoad = max(meanLoad, minMeanLoad)
	countShare := 1 / meanCount
	loadShare := load / meanLoad
	total := countShare + loadShare
	return rater{
		countFactor: countShare / total, loadFactor: loadShare / total / meanLoad,
		meanCount: meanCount, load: load, counted: counted,
		borrowingCost: excessCountWeight * (borrowingTolerance + borrowingMargin/meanCount),
	}
}

func (r *rater) computeUtilisation(node *ringNode) float64 {
	replicaCount := node.replicaCount
	load := node.load
	if slices.Contains(r.counted, node) {
		replicaCount -= 1
		load -= r.load
	}
	deviation := (float64(replicaCount)+0.5)/r.meanCount - 1
	excess := deviation - min(max(deviation, -countTolerance), countTolerance)
	return r.countFactor*(deviation+excessCountWeight*excess) + r.loadFactor*load
}
