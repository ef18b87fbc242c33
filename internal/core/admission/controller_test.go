package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/test/knownbug"
)

// fillLimit admits appends to log until one is refused.
func fillLimit(controller *Controller, now time.Duration, log ids.LogID) (reservations []Reservation) {
	for {
		reservation, isAdmitted := controller.Admit(now, &Request{Log: log, SizeBytes: testAppendBytes})
		if !isAdmitted {
			return reservations
		}
		reservations = append(reservations, reservation)
	}
}

func TestOverloadKeepsGoodputAndShortensTheQueue(t *testing.T) {
	for _, capacity := range []int{2000, 40_000} {
		for _, baseDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond, 400 * time.Millisecond} {
			m := newModel(capacity, baseDelay)
			m.offerLoad(capacity*3/2, 12*time.Second)
			assert.Zero(t, m.offerLoad(capacity/2, 5*time.Second).quietRefusedCount)
			onset := m.offerLoad(3*capacity, 5*time.Second)
			steady := m.offerLoad(3*capacity, 24*time.Second)
			t.Logf("capacity=%d baseDelay=%v onset=%+v steady=%+v", capacity, baseDelay, onset, steady)
			assert.Less(t, onset.maxDelay, 1300*time.Millisecond)
			assert.Zero(t, onset.timeoutCount+steady.timeoutCount)
			assert.Greater(t, steady.goodput, capacity*90/100)
			assert.True(t, m.controllers[0].State().IsOverloaded())
			assert.Zero(t, steady.quietRefusedCount)
			minQueueDelay := time.Second * 3 * minLimitBytes / testAppendBytes / time.Duration(capacity)
			assert.Less(t, steady.meanDelay, baseDelay*3/2+240*time.Millisecond+3*minQueueDelay)
		}
	}
}

func TestStatesFollowTheLoad(t *testing.T) {
	m := newModel(40_000, 2*time.Millisecond)
	states := []State{m.controllers[0].State()}
	for _, rate := range []int{20_000, 120_000, 0} {
		for range 3000 {
			m.offerLoad(rate, time.Millisecond)
			if state := m.controllers[0].State(); state != states[len(states)-1] {
				states = append(states, state)
			}
		}
	}
	require.Equal(t, []State{Startup, Steady, Overloaded, Probing, Overloaded, Steady}, states)
}

func TestNothingIsRefusedBelowTheCapacity(t *testing.T) {
	m := newModel(260_000, 2*time.Millisecond)
	require.Zero(t, m.offerLoad(130_000, 3*time.Second).refusedCount)
	m.serverFreeTime = m.now + 500*time.Millisecond
	require.Zero(t, m.offerLoad(130_000, 3*time.Second).refusedCount, "during a stall")
	m.baseDelay = 400 * time.Millisecond
	require.Zero(t, m.offerLoad(130_000, 20*time.Second).refusedCount, "with slow fsyncs everywhere")
}

func TestColdStartWithALongBaseDelayReachesTheLoadWithinThreeSeconds(t *testing.T) {
	for _, baseDelay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
		m := newModel(200_000, baseDelay)
		m.offerLoad(40_000, 3*time.Second)
		assert.Zero(t, m.offerLoad(40_000, 20*time.Second).refusedCount, "baseDelay=%v", baseDelay)
	}
}

func TestColdStartFarAboveTheCapacityStopsTimingOut(t *testing.T) {
	m := newModel(3000, 2*time.Millisecond)
	m.offerLoad(40_000, 4*time.Second)
	result := m.offerLoad(40_000, 5*time.Second)
	require.Zero(t, result.timeoutCount)
	require.Greater(t, result.goodput, 2700)
}

func TestStartupAdmitsNoLargeBurstOnTopOfAQueue(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
		m := newModel(2400, 2*time.Millisecond)
		m.offerLoad(4000, 200*time.Millisecond)
		require.Zero(t, m.offerLoad(2500, duration).refusedCount)
		m.offerLoad(100_000, 100*time.Millisecond)
		knownbug.ExpectFailure(t, "cold-start", func(t require.TestingT) {
			assert.Less(t, m.serverFreeTime-m.now, time.Second, "duration=%v", duration)
		})
	}
}

func TestProbesFindAHigherBaseDelay(t *testing.T) {
	m := newModel(40_000, 2*time.Millisecond)
	m.offerLoad(120_000, 10*time.Second)
	m.baseDelay = 300 * time.Millisecond
	t.Logf("first=%+v", m.offerLoad(120_000, 20*time.Second))
	require.Greater(t, m.offerLoad(120_000, 8*time.Second).goodput, 36_000)
}

func TestGoodputRecoversAtOnceAfterAStall(t *testing.T) {
	const capacity = 40_000
	for _, baseDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond, 200 * time.Millisecond} {
		m := newModel(capacity, baseDelay)
		m.offerLoad(3*capacity, 10*time.Second)
		var commitCount float64
		var runningTime time.Duration
		for range 40 {
			stall := time.Duration(50+m.random.IntN(450)) * time.Millisecond
			gap := time.Duration(200+m.random.IntN(1000)) * time.Millisecond
			m.stallServer(stall)
			result := m.offerLoad(3*capacity, stall+gap)
			assert.Less(t, result.maxDelay, 1500*time.Millisecond)
			commitCount += float64(result.goodput) * (stall + gap).Seconds()
			runningTime += gap
		}
		t.Logf("baseDelay=%v goodput=%.0f", baseDelay, commitCount/runningTime.Seconds())
		assert.Greater(t, commitCount/runningTime.Seconds(), 0.9*capacity, "baseDelay=%v", baseDelay)
	}
}

// Checkpoints share the disk with the WAL, so its fsync time alternates faster than probes can follow.
func TestGoodputHoldsWhileTheBaseDelayAlternates(t *testing.T) {
	const capacity, cycleCount = 40_000, 20
	for _, slowDelay := range []time.Duration{50 * time.Millisecond, 150 * time.Millisecond} {
		m := newModel(capacity, 5*time.Millisecond)
		m.offerLoad(3*capacity, 10*time.Second)
		goodput := 0
		for range cycleCount {
			m.baseDelay = slowDelay
			goodput += 3 * m.offerLoad(3*capacity, 2100*time.Millisecond).goodput
			m.baseDelay = 5 * time.Millisecond
			goodput += m.offerLoad(3*capacity, 700*time.Millisecond).goodput
		}
		t.Logf("slowDelay=%v goodput=%d", slowDelay, goodput/4/cycleCount)
		assert.Greater(t, goodput/4/cycleCount, capacity*90/100, "slowDelay=%v", slowDelay)
	}
}

func TestLimitFollowsAFallOfTheCapacity(t *testing.T) {
	m := newModel(40_000, 2*time.Millisecond)
	m.offerLoad(120_000, 10*time.Second)
	m.capacity /= 5
	fall := m.offerLoad(120_000, 4*time.Second)
	later := m.offerLoad(120_000, 8*time.Second)
	t.Logf("fall=%+v later=%+v", fall, later)
	require.Zero(t, fall.timeoutCount)
	require.Less(t, fall.maxDelay, 1800*time.Millisecond)
	require.Less(t, later.maxDelay, time.Second)
	require.Greater(t, later.goodput, m.capacity*95/100)
}

// In both cases most busy logs hold nothing when their next append arrives.
func TestQuietLogsAreAdmittedBesideLargeAppendsAndBesideManyBusyLogs(t *testing.T) {
	for _, sizeFactor := range []int{1, 1000} {
		m := newModel(10_000, 2*time.Millisecond)
		m.busyLogCount = 2000
		m.sizeFactor = sizeFactor
		m.offerLoad(0, 5*time.Second)
		result := m.offerLoad(30_000, 30*time.Second)
		t.Logf("sizeFactor=%d result=%+v", sizeFactor, result)
		assert.Zero(t, result.quietRefusedCount+result.timeoutCount)
		assert.Greater(t, result.goodput, 9000)
	}
}

func TestStuckLogDoesNotCauseRefusalsInOthers(t *testing.T) {
	m := newModel(100_000, 2*time.Millisecond)
	m.offerLoad(40_000, time.Second)
	for range 30 {
		fillLimit(m.controllers[0], m.now, firstQuietLog-1)
		require.Zero(t, m.offerLoad(10_000, 100*time.Millisecond).refusedCount)
		require.Equal(t, Steady, m.controllers[0].State())
	}
}

func TestWaitsForCreditAreNoOverload(t *testing.T) {
	controller := NewController(testBudgetBytes)
	for now := time.Second; now < 5*time.Second; now += 500 * time.Millisecond {
		for index, reservation := range fillLimit(controller, now, firstBusyLog) {
			completion := Completion{Reservation: reservation, AdmitTime: now, IsCommitted: true}
			if index > 0 && now > time.Second {
				completion.Reservation.IsDelayIgnored = true
				completion.AdmitTime -= 400 * time.Millisecond
			}
			controller.Release(now+time.Millisecond, completion)
		}
		controller.Update(now+400*time.Millisecond, 0)
		require.False(t, controller.State().IsOverloaded())
	}
}

func TestDiskPressureLowersTheLimitOnlyDuringAnOverload(t *testing.T) {
	const capacity = 100_000
	m := newModel(capacity, 20*time.Millisecond)
	m.setPressure(Pressure{DiskPercent: 100})
	require.Zero(t, m.offerLoad(capacity/2, 5*time.Second).refusedCount)

	m.offerLoad(3*capacity, 5*time.Second)
	lagging := m.offerLoad(3*capacity, 5*time.Second)
	require.Less(t, lagging.goodput, capacity/4)
	require.Positive(t, lagging.goodput)
	require.Zero(t, lagging.quietRefusedCount)
	require.True(t, m.controllers[0].State().IsOverloaded())

	m.setPressure(Pressure{})
	m.offerLoad(3*capacity, time.Second)
	require.Greater(t, m.offerLoad(3*capacity, 5*time.Second).goodput, capacity*90/100)
}

func TestMemoryPressureLowersTheLimitInEveryState(t *testing.T) {
	controller := NewController(testBudgetBytes)
	controller.SetPressure(Pressure{MemoryPercent: 100})
	controller.Update(0, 0)
	admittedCount := len(fillLimit(controller, 0, firstBusyLog))
	require.Positive(t, admittedCount)
	require.LessOrEqual(t, admittedCount*testAppendBytes, minLimitBytes)
}

func TestSuccessorsOfARefusedAppendAreRefused(t *testing.T) {
	controller := NewController(testBudgetBytes)
	admitAppend := func(log ids.LogID, epoch uint32, sequence uint64) bool {
		producer := sequencer.Producer{ID: 7, Epoch: epoch, Sequence: sequence}
		_, isAdmitted := controller.Admit(0, &Request{Log: log, Producer: producer, SizeBytes: testAppendBytes})
		return isAdmitted
	}
	reservation, _ := controller.Admit(0, &Request{Log: firstBusyLog, SizeBytes: 1 << 30})
	require.False(t, admitAppend(firstBusyLog, 1, 5))
	require.True(t, admitAppend(ids.CatalogLog, 1, 6))
	controller.Release(0, Completion{Reservation: reservation})
	require.False(t, admitAppend(firstBusyLog, 1, 6), "it would commit as a sequence gap")
	require.True(t, admitAppend(firstBusyLog+1, 1, 6), "the producer has other sequences in another log")
	require.False(t, admitAppend(firstBusyLog, 1, 6), "an append to another log does not fill the gap")
	require.True(t, admitAppend(firstBusyLog, 2, 0))
	require.True(t, admitAppend(firstBusyLog, 1, 5))
	require.True(t, admitAppend(firstBusyLog, 1, 6))
}

func TestQuietLogIsAdmittedWhileTheQueueExceedsAFallenLimit(t *testing.T) {
	controller := NewController(testBudgetBytes)
	reservations := fillLimit(controller, 0, firstBusyLog)
	controller.Release(modelTimeout, Completion{Reservation: reservations[0]})
	require.EqualValues(t, minLimitBytes, controller.LimitBytes())
	require.Empty(t, fillLimit(controller, modelTimeout, firstBusyLog))
	_, isAdmitted := controller.Admit(modelTimeout, &Request{Log: firstQuietLog, SizeBytes: testAppendBytes})
	require.True(t, isAdmitted)
}
