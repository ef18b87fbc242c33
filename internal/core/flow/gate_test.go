package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testAppendBytes = 1024
	quietLog        = 1000
)

type modelAppend struct {
	gate               *Gate
	charge             Charge
	startTime, endTime time.Duration
}

// gateModel is three nodes in virtual time. Their appends pass one shared FIFO server, and then baseDelay.
type gateModel struct {
	gates     []*Gate
	now       time.Duration
	capacity  int
	baseDelay time.Duration
	// serverFreeTime is when the server has finished the admitted appends.
	serverFreeTime time.Duration
	inFlight       []modelAppend
	random         *rand.Rand
}

type modelResult struct {
	goodput, refusedCount, quietRefusedCount int
	meanDelay, maxDelay                      time.Duration
}

func newGateModel(capacity int, baseDelay time.Duration) *gateModel {
	limits := NewLimits(DefaultMemoryBytes)
	return &gateModel{
		gates: []*Gate{NewGate(limits), NewGate(limits), NewGate(limits)}, capacity: capacity, baseDelay: baseDelay,
		random: rand.New(rand.NewPCG(1, 2)),
	}
}

func (m *gateModel) submitAppend(log uint64) bool {
	gate, charge := m.gates[log%uint64(len(m.gates))], NewCharge(log, testAppendBytes)
	if !gate.Admit(m.now, charge) {
		return false
	}
	m.serverFreeTime = max(m.serverFreeTime, m.now) + time.Second/time.Duration(m.capacity)
	m.inFlight = append(m.inFlight, modelAppend{gate, charge, m.now, m.serverFreeTime + m.baseDelay})
	return true
}

// stallServer postpones all work that the server has not finished by duration.
func (m *gateModel) stallServer(duration time.Duration) {
	m.serverFreeTime = max(m.serverFreeTime, m.now) + duration
	for i := range m.inFlight {
		m.inFlight[i].endTime += duration
	}
}

// offerLoad spreads rate over 30 logs, and appends once a second to quietLog.
func (m *gateModel) offerLoad(rate int, duration time.Duration) (result modelResult) {
	commitCount := 0
	for endTime := m.now + duration; m.now < endTime; m.now += time.Millisecond {
		for ; len(m.inFlight) > 0 && m.inFlight[0].endTime <= m.now; m.inFlight = m.inFlight[1:] {
			first, delay := m.inFlight[0], m.now-m.inFlight[0].startTime
			first.gate.Release(first.charge)
			first.gate.RecordCommit(m.now, first.startTime, first.charge)
			first.gate.Update(m.now, int64(m.now), m.baseDelay/2)
			commitCount++
			result.meanDelay, result.maxDelay = result.meanDelay+delay, max(result.maxDelay, delay)
		}
		for range rate / 1000 {
			if !m.submitAppend(m.random.Uint64N(30)) {
				result.refusedCount++
			}
		}
		if m.now%time.Second == 0 && !m.submitAppend(quietLog) {
			result.quietRefusedCount++
		}
	}
	result.goodput, result.meanDelay = int(float64(commitCount)/duration.Seconds()), result.meanDelay/time.Duration(max(commitCount, 1))
	return result
}

func TestGateKeepsGoodputAndShortensTheQueueUnderOverload(t *testing.T) {
	for _, capacity := range []int{2000, 40_000} {
		for _, baseDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
			m := newGateModel(capacity, baseDelay)
			m.offerLoad(capacity*3/2, 12*time.Second)
			require.Zero(t, m.offerLoad(capacity/2, 5*time.Second).quietRefusedCount)
			onset := m.offerLoad(3*capacity, 5*time.Second)
			steady := m.offerLoad(3*capacity, 24*time.Second)
			t.Logf("capacity=%d baseDelay=%v onset=%+v steady=%+v", capacity, baseDelay, onset, steady)
			require.Less(t, onset.maxDelay, 1300*time.Millisecond)
			require.Greater(t, steady.goodput, capacity*90/100)
			require.True(t, m.gates[0].IsOverloaded(m.now))
			require.Zero(t, steady.quietRefusedCount)
			minQueueDelay := time.Second * 3 * minLimitBytes / testAppendBytes / time.Duration(capacity)
			require.Less(t, steady.meanDelay, baseDelay*3/2+3*queueingDelayTarget+3*minQueueDelay)
		}
	}
}

func TestGateRefusesNothingBelowTheCapacity(t *testing.T) {
	m := newGateModel(260_000, 2*time.Millisecond)
	require.Zero(t, m.offerLoad(130_000, 3*time.Second).refusedCount)
	m.serverFreeTime = m.now + 500*time.Millisecond
	require.Zero(t, m.offerLoad(130_000, 3*time.Second).refusedCount, "during a stall")
	m.baseDelay = 400 * time.Millisecond
	require.Zero(t, m.offerLoad(130_000, 20*time.Second).refusedCount, "with slow fsyncs everywhere")
}

func TestGateFindsAHigherBaseDelayDuringOverload(t *testing.T) {
	m := newGateModel(40_000, 2*time.Millisecond)
	m.offerLoad(120_000, 10*time.Second)
	m.baseDelay = 300 * time.Millisecond
	m.offerLoad(120_000, 20*time.Second)
	require.Greater(t, m.offerLoad(120_000, 8*time.Second).goodput, 36_000)
}

func TestGateRecoversAtOnceAfterAStall(t *testing.T) {
	const capacity = 40_000
	for _, baseDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond, 200 * time.Millisecond} {
		m := newGateModel(capacity, baseDelay)
		m.offerLoad(3*capacity, 10*time.Second)
		commitCount, runningTime := 0.0, time.Duration(0)
		for range 40 {
			stall, gap := time.Duration(50+m.random.IntN(450))*time.Millisecond, time.Duration(200+m.random.IntN(1000))*time.Millisecond
			m.stallServer(stall)
			result := m.offerLoad(3*capacity, stall+gap)
			require.Less(t, result.maxDelay, 1500*time.Millisecond)
			commitCount, runningTime = commitCount+float64(result.goodput)*(stall+gap).Seconds(), runningTime+gap
		}
		t.Logf("baseDelay=%v goodput=%.0f", baseDelay, commitCount/runningTime.Seconds())
		require.Greater(t, commitCount/runningTime.Seconds(), 0.9*capacity, "baseDelay=%v", baseDelay)
	}
}

// Checkpoints share the disk with the WAL, so its fsync time alternates faster than the gate can probe it.
func TestGateKeepsGoodputWhileTheBaseDelayAlternates(t *testing.T) {
	const capacity, cycleCount = 40_000, 20
	for _, slowDelay := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
		m := newGateModel(capacity, 5*time.Millisecond)
		m.offerLoad(3*capacity, 10*time.Second)
		goodput := 0
		for range cycleCount {
			m.baseDelay = slowDelay
			goodput += 3 * m.offerLoad(3*capacity, 2100*time.Millisecond).goodput
			m.baseDelay = 5 * time.Millisecond
			goodput += m.offerLoad(3*capacity, 700*time.Millisecond).goodput
		}
		t.Logf("slowDelay=%v goodput=%d", slowDelay, goodput/4/cycleCount)
		require.Greater(t, goodput/4/cycleCount, capacity*90/100, "slowDelay=%v", slowDelay)
	}
}

func TestGateFollowsAFallOfTheCapacity(t *testing.T) {
	m := newGateModel(40_000, 2*time.Millisecond)
	m.offerLoad(120_000, 10*time.Second)
	m.capacity /= 5
	fall, later := m.offerLoad(120_000, 4*time.Second), m.offerLoad(120_000, 8*time.Second)
	t.Logf("fall=%+v later=%+v", fall, later)
	require.Less(t, fall.maxDelay, 1800*time.Millisecond)
	require.Less(t, later.maxDelay, time.Second)
	require.Greater(t, later.goodput, m.capacity*95/100)
}

func TestStuckLogDoesNotCloseTheGateForOthers(t *testing.T) {
	m := newGateModel(100_000, 2*time.Millisecond)
	m.offerLoad(40_000, time.Second)
	for range 30 {
		for m.gates[0].Admit(m.now, NewCharge(quietLog+1, testAppendBytes)) {
		}
		require.Zero(t, m.offerLoad(10_000, 100*time.Millisecond).refusedCount)
		require.False(t, m.gates[0].IsOverloaded(m.now))
	}
}

func TestWaitsForCreditDoNotLowerTheLimit(t *testing.T) {
	gate := NewGate(NewLimits(DefaultMemoryBytes))
	charge := NewCharge(quietLog, testAppendBytes)
	waited := charge
	waited.HasWaited = true
	for now := time.Second; now < 5*time.Second; now += gateUpdateInterval {
		for gate.Admit(now, charge) {
		}
		gate.RecordCommit(now, now-time.Millisecond, charge)
		for range 100 {
			gate.RecordCommit(now, now-100*time.Millisecond, waited)
		}
		gate.Update(now, int64(now), 0)
	}
	require.GreaterOrEqual(t, gate.LimitBytes(), int64(initialLimitBytes))
}

func TestApplyLagLowersTheLimitOnlyDuringAnOverload(t *testing.T) {
	const capacity, baseDelay = 100_000, 20 * time.Millisecond
	m := newGateModel(capacity, baseDelay)
	setApplyLag := func(percent int64) {
		for _, gate := range m.gates {
			gate.SetApplyLagPercent(percent)
		}
	}
	setApplyLag(100)
	require.Zero(t, m.offerLoad(capacity/2, 5*time.Second).refusedCount)

	m.offerLoad(3*capacity, 5*time.Second)
	lagging := m.offerLoad(3*capacity, 5*time.Second)
	require.Less(t, lagging.goodput, capacity/4)
	require.Positive(t, lagging.goodput)
	require.Zero(t, lagging.quietRefusedCount)
	require.True(t, m.gates[0].IsOverloaded(m.now))

	setApplyLag(0)
	m.offerLoad(3*capacity, time.Second)
	require.Greater(t, m.offerLoad(3*capacity, 5*time.Second).goodput, capacity*90/100)
}
