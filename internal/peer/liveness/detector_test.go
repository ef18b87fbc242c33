package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/health"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/peer/transport"
)

const (
	control, replication = transport.LaneControl, transport.LaneReplication
	interval             = 100 * time.Millisecond
)

// scenario drives a detector with the default timing and one scripted peer.
type scenario struct {
	detector detector
	// receives and echoes say which of the peer's counters advance in each step.
	receives, echoes [transport.LaneCount]bool
	sample           transport.PeerSample
	beat             heartbeat
	local            health.Report
	changeCount      int
}

func newScenario() *scenario {
	return &scenario{
		detector: detector{timing: Timing{}.withDefaults(), peers: make(map[ids.NodeID]*peerState)},
		sample:   transport.PeerSample{Node: 2},
	}
}

// newAliveScenario returns a scenario whose peer is alive and whose counters all advance.
func newAliveScenario(t *testing.T) *scenario {
	s := newScenario()
	s.setTraffic(true)
	require.True(t, s.runSteps(20).Alive)
	s.changeCount = 0
	return s
}

func (s *scenario) setTraffic(flowing bool) {
	s.receives = [2]bool{flowing, flowing}
	s.echoes = [2]bool{flowing, flowing}
}

func (s *scenario) runStep(elapsed time.Duration) PeerStatus {
	for lane := range transport.LaneCount {
		if s.receives[lane] {
			s.sample.Activity[lane]++
		}
		if s.echoes[lane] {
			s.beat.Echo[lane]++
		}
	}
	if s.receives[control] {
		s.sample.Heartbeat = s.beat.appendTo(nil)
	}
	s.detector.advanceTime(elapsed)
	s.detector.observeSample(s.sample)
	s.changeCount += len(s.detector.updateStatuses(s.local))
	return s.detector.peers[2].status
}

func (s *scenario) runSteps(count int) (status PeerStatus) {
	for range count {
		status = s.runStep(interval)
	}
	return status
}

func TestEachFailureIsSuspectedAfterItsTimeoutAndThenCleared(t *testing.T) {
	for _, test := range []struct {
		name      string
		inject    func(*scenario)
		stepCount int
		expected  Cause
	}{
		{"refused port", func(s *scenario) { s.sample.Refused = true }, 1, CauseRefused},
		{"silence", func(s *scenario) { s.setTraffic(false) }, 6, CauseSilent},
		{"outbound partition", func(s *scenario) { s.echoes = [2]bool{} }, 7, CauseOneWay},
		{"dead outbound replication", func(s *scenario) { s.echoes[replication] = false }, 12, CauseReplicationLane},
		{"dead inbound replication", func(s *scenario) { s.receives[replication] = false }, 12, CauseReplicationLane},
		{"stuck shard", func(s *scenario) { s.beat.Health.ShardStall = time.Second }, 3, CauseShardStall},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newAliveScenario(t)
			test.inject(s)
			s.runSteps(test.stepCount - 1)
			require.Zero(t, s.changeCount, "suspected too early")
			status := s.runSteps(1)
			require.Equal(t, test.expected, status.Cause)
			require.False(t, status.Alive)
			s.runSteps(100)
			require.Equal(t, 1, s.changeCount)

			s.setTraffic(true)
			s.sample.Refused = false
			s.beat.Health = health.Report{}
			require.True(t, s.runSteps(1).Alive)
			require.Equal(t, 2, s.changeCount)
		})
	}
}

func TestResumedProcessSuspectsNobody(t *testing.T) {
	s := newAliveScenario(t)
	s.setTraffic(false)
	s.runStep(time.Minute) // The timer fires before the sockets have been read.
	// The heartbeats that queued up during the pause echo nothing new, and the lanes must be dialed again.
	s.receives[control] = true
	s.runSteps(3)
	s.setTraffic(true)
	s.runSteps(20)
	require.Zero(t, s.changeCount)
}

func TestResumedProcessStillSuspectsDeadPeer(t *testing.T) {
	s := newAliveScenario(t)
	s.setTraffic(false)
	s.runStep(time.Minute)
	require.Equal(t, CauseSilent, s.runSteps(5).Cause)
}

func TestStallIsIgnoredWhenBriefOrShared(t *testing.T) {
	s := newAliveScenario(t)
	s.beat.Health.ShardStall = time.Minute
	s.runSteps(1)
	s.beat.Health = health.Report{ShardStall: 3 * time.Second}
	s.local = health.Report{ShardStall: 2 * time.Second}
	s.runSteps(50)
	require.Zero(t, s.changeCount)
}

func TestNewPeerIsUnknownUntilTimeout(t *testing.T) {
	s := newScenario()
	require.Equal(t, PeerStatus{}, s.runSteps(6))
	require.Equal(t, CauseSilent, s.runSteps(1).Cause)
}

func TestRestartedPeerIsNotAliveBeforeItEchoes(t *testing.T) {
	s := newAliveScenario(t)
	s.setTraffic(false)
	s.runSteps(20)
	s.beat = heartbeat{}
	s.receives = [2]bool{true, true}
	require.Equal(t, CauseOneWay, s.runSteps(3).Cause)
}

func TestDeadReplicationLaneIsResetBeforeSuspicion(t *testing.T) {
	s := newAliveScenario(t)
	s.echoes[replication] = false
	require.True(t, s.runSteps(6).Alive)
	_, reset := s.detector.findResetAge(2, replication)
	require.True(t, reset)
	_, reset = s.detector.findResetAge(2, control)
	require.False(t, reset)
}

func FuzzDecodeHeartbeat(f *testing.F) {
	f.Add((&heartbeat{Echo: [2]uint64{1, 2}, Health: health.Report{FsyncDelay: 3}}).appendTo(nil))
	f.Add([]byte{heartbeatVersion})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if beat, valid := decodeHeartbeat(payload); valid {
			encoded := beat.appendTo(nil)
			require.Equal(t, payload[1:len(encoded)], encoded[1:])
		}
	})
}

func TestFormerPeerIsSuspectedAndThenForgotten(t *testing.T) {
	s := newAliveScenario(t)
	for range 20 {
		s.detector.advanceTime(interval)
		s.changeCount += len(s.detector.updateStatuses(s.local))
	}
	require.Equal(t, 1, s.changeCount)
	require.Empty(t, s.detector.peers)
	require.True(t, s.runSteps(2).Alive)
	require.Equal(t, 2, s.changeCount)
}

func TestUnreadHeartbeatsAreNoEvidence(t *testing.T) {
	s := newAliveScenario(t)
	s.echoes = [2]bool{}
	s.sample.IsHeartbeatHeld = true
	require.True(t, s.runSteps(50).Alive)
	for lane := range transport.Lane(transport.LaneCount) {
		_, reset := s.detector.findResetAge(2, lane)
		require.False(t, reset)
	}
	s.sample.IsHeartbeatHeld = false
	require.Equal(t, CauseOneWay, s.runSteps(7).Cause)
}
