package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = 50 * time.Millisecond

func observePeers(report Report, roundTrip time.Duration) []Observation {
	return []Observation{
		{Node: 2, Report: report, HasVerdict: true, RoundTrip: roundTrip, MinRoundTrip: roundTrip},
		{Node: 3, Report: report, HasVerdict: true, RoundTrip: roundTrip, MinRoundTrip: roundTrip},
	}
}

func classifyFor(c *Classifier, duration time.Duration, local Report, peers []Observation) (table Table) {
	for range duration / stepDuration {
		table = c.Classify(stepDuration, local, peers)
	}
	return table
}

func TestNodeIsDegradedOnlyWhileSlowerThanItsPeers(t *testing.T) {
	fast := Report{RoundTrip: time.Millisecond, FsyncDelay: time.Millisecond}
	for _, slow := range []Report{
		{Cause: CauseNetwork, RoundTrip: 20 * time.Millisecond},
		{Cause: CauseNetwork, PacketLossPercent: 5},
		{Cause: CauseNetwork, ClientDelay: 90 * time.Millisecond},
		{Cause: CauseFsync, FsyncDelay: 50 * time.Millisecond},
		{Cause: CauseApply, ApplyDelay: 2 * time.Second},
		{Cause: CauseApply, BacklogBytes: 50, BacklogLimitBytes: 100},
	} {
		table := classifyFor(&Classifier{Node: 1}, time.Minute, slow, observePeers(slow, slow.RoundTrip))
		require.Equal(t, Healthy, table[1].State, "all nodes report %+v", slow)

		c := &Classifier{Node: 1}
		peers := observePeers(fast, slow.RoundTrip)
		require.Equal(t, Healthy, classifyFor(c, onsetDuration-stepDuration, slow, peers)[1].State)
		table = classifyFor(c, stepDuration, slow, peers)
		require.Equal(t, Degraded, table[1].State)
		require.Equal(t, slow.Cause, table[1].Cause)

		peers = observePeers(fast, fast.RoundTrip)
		require.Equal(t, Degraded, classifyFor(c, recoveryDuration-stepDuration, fast, peers)[1].State)
		require.Equal(t, Healthy, classifyFor(c, stepDuration, fast, peers)[1].State)
	}
}

func TestJitterDegradesANodeOnlyIfItIsLarge(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]State{
		30 * time.Millisecond: Healthy, 90 * time.Millisecond: Degraded,
	} {
		peers := observePeers(Report{RoundTrip: 3 * time.Millisecond}, 3*time.Millisecond)
		for i := range peers {
			peers[i].RoundTrip = roundTrip
		}
		require.Equal(t, expected, classifyFor(&Classifier{Node: 1}, time.Minute, Report{}, peers)[1].State)
	}
}

func TestOneSlowLinkDoesNotDegradeANodeWithoutAnother(t *testing.T) {
	// The peer's report is older than the delay, because it travels over the same link.
	peers := observePeers(Report{RoundTrip: time.Millisecond}, 100*time.Millisecond)[:1]
	require.Equal(t, Healthy, classifyFor(&Classifier{Node: 1}, time.Minute, Report{}, peers)[1].State)
}

func TestEqualStarvationExplainsAPauseButNoLastingDelay(t *testing.T) {
	const delay = 700 * time.Millisecond
	starved := Report{IsStarved: true}
	for name, test := range map[string]struct {
		local    Report
		peer     Observation
		expected State
	}{
		"both are starved": {starved, Observation{Report: starved, Silence: delay}, Healthy},
		"only the peer":    {Report{}, Observation{Report: starved, Silence: delay}, Failed},
		"only the node":    {starved, Observation{Silence: delay}, Failed},
		"a freeze":         {starved, Observation{Report: starved, Silence: overloadDelay}, Failed},
		"a lasting delay":  {starved, Observation{Report: starved, RoundTrip: delay, MinRoundTrip: delay}, Failed},
	} {
		test.peer.Node = 2
		table := classifyFor(&Classifier{Node: 1}, stepDuration, test.local, []Observation{test.peer, {Node: 3}})
		require.Equal(t, test.expected, table[2].State, name)
	}
}

func TestVerdictOnAPeer(t *testing.T) {
	for name, test := range map[string]struct {
		peer, otherPeer Observation
		expected        State
	}{
		"silent":     {peer: Observation{Silence: failureDelay}, expected: Failed},
		"late":       {peer: Observation{RoundTrip: failureDelay}, expected: Failed},
		"all silent": {Observation{Silence: time.Second}, Observation{Silence: time.Second}, Healthy},
		"busy":       {peer: Observation{RoundTrip: time.Second, Report: Report{QueueDelay: time.Second}}},
		"too slow to hand over": {
			peer: Observation{RoundTrip: 90 * time.Millisecond, Report: Report{Cause: CauseNetwork}}, expected: Failed,
		},
		"own verdict":       {peer: Observation{HasVerdict: true, Report: Report{State: Degraded}}, expected: Degraded},
		"v0.1.0, slow disk": {peer: Observation{Report: Report{FsyncDelay: time.Second}}, expected: Degraded},
	} {
		test.peer.Node = 2
		test.otherPeer.Node = 3
		table := classifyFor(&Classifier{Node: 1}, stepDuration, Report{}, []Observation{test.peer, test.otherPeer})
		require.Equal(t, test.expected, table.Find(2).State, name)
	}
}

func TestOnlyAPeerThatSendsWithoutAnsweringShortensTheDelay(t *testing.T) {
	const regularDelay = 50 * time.Millisecond
	for _, test := range []struct {
		peer     Observation
		expected time.Duration
	}{
		{Observation{Silence: 190 * time.Millisecond, IsSending: true}, 10 * time.Millisecond},
		{Observation{Silence: 100 * time.Millisecond, IsSending: true}, regularDelay},
		{Observation{Silence: failureDelay, IsSending: true}, regularDelay},
		{Observation{Silence: 190 * time.Millisecond}, regularDelay},
	} {
		var classifier Classifier
		require.Equal(t, test.expected, classifier.LimitDelay(regularDelay, Report{}, []Observation{test.peer}), "%+v", test.peer)
	}
}
