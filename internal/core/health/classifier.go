package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
)

// ClientDelayMargin is the Report.ClientDelay below which no node is degraded.
const ClientDelayMargin = 80 * time.Millisecond

const (
	// A peer has failed once its response time reaches failureDelay, and failureRatio times that of the median peer.
	failureDelay = 200 * time.Millisecond
	failureRatio = 3
	// handoverRoundTrips is about how many a leader needs to commit its last entries and transfer its leadership.
	handoverRoundTrips = 4
	// overloadDelay is the longest delay that the queues of an overload explain.
	overloadDelay = time.Second
	// onsetDuration is how long a node must be slow to become degraded. It exceeds the age of the peers' reports, and
	// the time by which disks that stall together resume apart.
	onsetDuration = 800 * time.Millisecond
	// recoveryDuration is how long a degraded node must be fast to become healthy. Fast time cancels slow time in the
	// ratio of the two durations, so a fault that is present for over a sixth of the time counts as a lasting one.
	recoveryDuration = 5 * onsetDuration
	// jitterDivisor discounts a round trip that has not lasted. A contended virtual machine has many of 20 to 30 ms.
	jitterDivisor = 4
	// maxLocalDistance is the longest round trip that counts as a distance, unless it is between two zones.
	maxLocalDistance = failureDelay / 2
)

// criterion is one result in which nodes are compared. A node is slow if its value exceeds both ratio times the
// reference and the reference plus margin. The reference is the value of the median peer.
type criterion struct {
	cause         Cause
	getValue      func(*Report) float64
	ratio, margin float64
	// halfLife, unless 0, limits how fast the reference falls. Saturated disks take turns at being the slowest,
	// and the first node to drain a common backlog must not get every log.
	halfLife time.Duration
}

// roundTripCriterion is an index of criteria.
const roundTripCriterion = 0

// criteria lists causes before their effects. A lack of CPU time lengthens the measured fsyncs too.
var criteria = [...]criterion{
	{CauseNetwork, func(r *Report) float64 { return r.RoundTrip.Seconds() }, 2, 0.010, 0},
	{CauseFsync, func(r *Report) float64 { return r.FsyncDelay.Seconds() }, 8, 0.040, time.Second},
	// If connections share a limited bandwidth fairly, only the busiest have a queue, and may all be clients'.
	{CauseNetwork, func(r *Report) float64 { return r.ClientDelay.Seconds() }, 4, ClientDelayMargin.Seconds(), 0},
	// Loss delays too few probes to move their median, but enough appends to set their p99.
	{CauseNetwork, func(r *Report) float64 { return float64(r.PacketLossPercent) }, 4, 1, time.Second},
	{CauseApply, func(r *Report) float64 { return r.ApplyDelay.Seconds() }, 4, 1.5, 10 * time.Second},
	{CauseApply, computeBacklogShare, 2, 0.35, 10 * time.Second},
}

func computeBacklogShare(r *Report) float64 {
	return float64(r.BacklogBytes) / float64(max(r.BacklogLimitBytes, 1))
}

// Observation is what the local node knows about one reachable peer.
type Observation struct {
	Node ids.NodeID
	// Report is the peer's latest.
	Report Report
	// HasVerdict is false for a peer whose release does not classify itself.
	HasVerdict bool
	// RoundTrip is the latest on the replication connection, including the wait behind entries. 0 means unknown.
	RoundTrip time.Duration
	// MinRoundTrip is the lowest of the last few.
	MinRoundTrip time.Duration
	// BaseRoundTrip is the lowest since the local process started.
	BaseRoundTrip time.Duration
	// RemoteZone is the peer's zone if the local node is in another, and empty otherwise.
	RemoteZone string
	// Silence is how long the peer has not answered.
	Silence time.Duration
	// IsSending says that bytes have arrived from the peer during its Silence.
	IsSending bool

	// distance is the part of a round trip that is no sign of a fault. Classify sets it.
	distance time.Duration
}

func (o *Observation) getResponseTime() time.Duration { return max(o.RoundTrip-o.distance, o.Silence) }

// measureDistances takes the distance of another zone from its nearest node, so that one which has been slow since its
// start still differs from its neighbours.
func measureDistances(peers []Observation) {
	zoneDistances := map[string]time.Duration{}
	for i := range peers {
		if peer := &peers[i]; peer.RemoteZone != "" && peer.BaseRoundTrip > 0 {
			zoneDistances[peer.RemoteZone] = min(cmp.Or(zoneDistances[peer.RemoteZone], peer.BaseRoundTrip), peer.BaseRoundTrip)
		}
	}
	for i := range peers {
		peers[i].distance = max(min(peers[i].BaseRoundTrip, maxLocalDistance), zoneDistances[peers[i].RemoteZone])
	}
}

// Classifier judges one node and its peers. The zero value, with Node set, is ready for use. It is not goroutine-safe.
type Classifier struct {
	Node ids.NodeID

	references [len(criteria)]float64
	// responseTime is that of the median peer. It falls gradually, because a common delay ends for one peer after
	// another.
	responseTime time.Duration
	// clientDelay follows Report.ClientDelay, and falls gradually.
	clientDelay time.Duration
	// evidence is from 0 to recoveryDuration. cause is set when it reaches the upper bound, and cleared at the lower.
	evidence time.Duration
	cause    Cause
}

// Classify returns the reports of the local node and of peers, with their verdicts. elapsed is the time since the last
// call.
func (c *Classifier) Classify(elapsed time.Duration, local Report, peers []Observation) Table {
	measureDistances(peers)
	lasting := c.measurePaths(elapsed, &local, peers)
	c.updateReferences(elapsed, peers)
	cause := c.findCause(&lasting)
	if isOverloadShared(&local, peers) && !isStalled(&local) {
		cause = CauseNone
	}
	c.updateEvidence(elapsed, cause)

	table := make(Table, len(peers)+1)
	table[c.Node] = addVerdict(local, c.cause)
	for i := range peers {
		report := peers[i].Report
		switch {
		case c.hasFailed(&local, &peers[i]):
			report.State = Failed
			report.Cause = CauseNetwork
		case !peers[i].HasVerdict:
			report = addVerdict(report, c.findCause(&report))
		}
		table[peers[i].Node] = report
	}
	return table
}

// measurePaths completes local with the delays of its paths. It returns a copy without jitter and distance.
func (c *Classifier) measurePaths(elapsed time.Duration, local *Report, peers []Observation) (lasting Report) {
	// A connection with a queue delivers few, large requests.
	c.clientDelay = max(local.ClientDelay, decayValue(c.clientDelay, elapsed, failureDelay))
	local.ClientDelay = c.clientDelay
	var roundTrips, lastingRoundTrips, responseTimes []time.Duration
	for i := range peers {
		peer := &peers[i]
		responseTimes = append(responseTimes, peer.getResponseTime())
		if peer.RoundTrip > 0 {
			roundTrips = append(roundTrips, peer.RoundTrip)
			lastingRoundTrip := max(peer.MinRoundTrip, peer.RoundTrip/jitterDivisor)
			lastingRoundTrips = append(lastingRoundTrips, lastingRoundTrip-peer.distance)
		}
	}
	c.responseTime = max(findMedian(responseTimes), decayValue(c.responseTime, elapsed, failureDelay))
	// A leader commits with the faster half of its followers.
	local.RoundTrip = findMedian(roundTrips)

	lasting = *local
	lasting.RoundTrip = 0
	// A single slow link does not tell which of its ends is slow.
	if len(lastingRoundTrips) > 1 {
		lasting.RoundTrip = findMedian(lastingRoundTrips)
	}
	return lasting
}

func (c *Classifier) hasFailed(local *Report, peer *Observation) bool {
	// The peer is giving up its leaderships, but an election is faster than its transfers.
	isTransferSlow := peer.RoundTrip-peer.distance >= max(failureDelay/handoverRoundTrips, failureRatio*c.responseTime) ||
		peer.Report.PacketLossPercent > 0
	if peer.Report.Cause == CauseNetwork && isTransferSlow {
		return true
	}
	return peer.getResponseTime() >= c.computeResponseLimit(local, peer)
}

// LimitDelay returns delay, or less if a peer that sends without answering reaches its limit earlier. The last answer of
// such a peer can follow its fault by a whole heartbeat interval, so its verdict should not also wait for a regular call.
// local and peers are those of the last call of Classify.
func (c *Classifier) LimitDelay(delay time.Duration, local Report, peers []Observation) time.Duration {
	for i := range peers {
		if remaining := c.computeResponseLimit(&local, &peers[i]) - peers[i].Silence; peers[i].IsSending && remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}

// computeResponseLimit returns the response time from which peer has failed.
func (c *Classifier) computeResponseLimit(local *Report, peer *Observation) time.Duration {
	allowedDelay := failureDelay
	// A starved node pauses now and then, and so would its successor. That explains no lasting delay.
	isPauseCommon := local.IsStarved && peer.Report.IsStarved && peer.MinRoundTrip-peer.distance < failureDelay
	if isPauseCommon || (local.IsRefusing && peer.Report.IsRefusing) {
		allowedDelay = overloadDelay
	}
	// Elections would add to the work of a peer whose event loop is busy.
	return max(allowedDelay, failureRatio*c.responseTime) + peer.Report.QueueDelay
}

// isOverloadShared reports whether the node and half of its peers refuse appends. Its queues are then the effect of the
// load, which would follow its leaderships to a node that has no capacity either.
func isOverloadShared(local *Report, peers []Observation) bool {
	refusingCount := 0
	for i := range peers {
		if peers[i].Report.IsRefusing {
			refusingCount++
		}
	}
	return local.IsRefusing && 2*refusingCount >= len(peers)
}

func isStalled(report *Report) bool {
	return max(report.FsyncDelay, report.ApplyDelay) >= overloadDelay
}

// addVerdict needs no comparison and no delay for a full disk, which refuses every append.
func addVerdict(report Report, cause Cause) Report {
	report.State = Healthy
	report.Cause = cause
	if report.IsDiskFull {
		report.Cause = CauseDiskSpace
	}
	if report.Cause != CauseNone {
		report.State = Degraded
	}
	return report
}

func (c *Classifier) updateReferences(elapsed time.Duration, peers []Observation) {
	values := make([]float64, 0, len(peers))
	for index, criterion := range criteria {
		values = values[:0]
		for i := range peers {
			if criterion.cause != CauseNetwork || peers[i].Report.RoundTrip > 0 {
				values = append(values, criterion.getValue(&peers[i].Report))
			}
		}
		reference := findMedian(values)
		if index == roundTripCriterion {
			reference = min(reference, estimateZoneDelay(peers).Seconds())
		}
		switch previous := c.references[index]; {
		case len(values) == 0:
			reference = math.Inf(1)
		case criterion.halfLife > 0 && !math.IsInf(previous, 1):
			reference = max(reference, decayValue(previous, elapsed, criterion.halfLife))
		}
		c.references[index] = reference
	}
}

// estimateZoneDelay returns the reference for the local round trip without its distance, if most peers are in other zones. A
// report has the whole round trip, but a peer in the same zone has the same distances. Without one, it returns the maximum.
func estimateZoneDelay(peers []Observation) time.Duration {
	var distances, roundTrips []time.Duration
	for i := range peers {
		distances = append(distances, peers[i].distance)
		if peers[i].RemoteZone == "" && peers[i].Report.RoundTrip > 0 {
			roundTrips = append(roundTrips, peers[i].Report.RoundTrip)
		}
	}
	if len(roundTrips) == 0 || 2*len(roundTrips) >= len(peers) {
		return math.MaxInt64
	}
	// A long path varies by a part of its length.
	distance := findMedian(distances)
	return max(findMedian(roundTrips)-distance, distance/jitterDivisor)
}

// findCause returns the first criterion by which report is slow at this instant, or CauseNone.
func (c *Classifier) findCause(report *Report) Cause {
	for index, criterion := range criteria {
		value := criterion.getValue(report)
		reference := c.references[index]
		if value > max(criterion.ratio*reference, reference+criterion.margin) {
			return criterion.cause
		}
	}
	return CauseNone
}

func (c *Classifier) updateEvidence(elapsed time.Duration, cause Cause) {
	if cause == CauseNone {
		c.evidence = max(c.evidence-elapsed, 0)
		if c.evidence == 0 {
			c.cause = CauseNone
		}
		return
	}
	c.evidence = min(c.evidence+elapsed*(recoveryDuration/onsetDuration), recoveryDuration)
	if c.evidence == recoveryDuration {
		c.cause = cause
	}
}

func decayValue[T time.Duration | float64](value T, elapsed, halfLife time.Duration) T {
	return T(float64(value) * math.Exp2(-elapsed.Seconds()/halfLife.Seconds()))
}

// findMedian sorts values and returns their lower median, or 0 if there is none.
func findMedian[T time.Duration | float64](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
