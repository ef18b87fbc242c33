package cpusched

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testCost = 100 * time.Microsecond

// fixedCores is one core with a constant result of CountIdle.
type fixedCores int

// saturatedCore is granted only the guaranteed share.
const saturatedCore = fixedCores(-MaxRunQueue)

func (fixedCores) CountAll() int    { return 1 }
func (c fixedCores) CountIdle() int { return int(c) }

// source is waiterCount goroutines that repeat work.
type source struct {
	work        Work
	waiterCount int
}

// measureGrants returns the time that each of sources is granted in one second.
func measureGrants(t *testing.T, cores Cores, sources ...source) (seconds []float64) {
	synctest.Test(t, func(*testing.T) {
		scheduler := New(cores)
		endTime := time.Now().Add(time.Second)
		granted := make([]atomic.Int64, len(sources))
		var goroutines sync.WaitGroup
		for index, source := range sources {
			for range source.waiterCount {
				goroutines.Go(func() {
					for scheduler.Acquire(source.work); time.Now().Before(endTime); scheduler.Acquire(source.work) {
						granted[index].Add(int64(source.work.Cost))
					}
				})
			}
		}
		goroutines.Wait()
		for index := range granted {
			seconds = append(seconds, time.Duration(granted[index].Load()).Seconds())
		}
	})
	return seconds
}

func TestIdleCoreIsGrantedWithoutAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(fixedCores(1))
		for range 1000 {
			require.Zero(t, scheduler.Acquire(Work{Cost: testCost}))
		}
	})
}

// Replication keeps a core in use, and a few goroutines runnable, at a fraction of the highest rate of appends.
func TestReadsAndAppendsDoNotWaitWhileTheRunQueueIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(fixedCores(-8))
		for range time.Second / testCost {
			require.Zero(t, scheduler.Acquire(Work{Class: Append, Cost: testCost}))
			require.Zero(t, scheduler.Acquire(Work{Class: Read, Cost: testCost}))
		}
	})
}

func TestGuaranteedShareFallsAsGoroutinesQueueUp(t *testing.T) {
	appends := source{Work{Cost: testCost}, 100}
	const expected = 1.0 / guaranteedDivisor * 12 / weightSum
	require.InEpsilon(t, expected, measureGrants(t, saturatedCore, appends)[0], 0.05)
	require.InEpsilon(t, expected/10, measureGrants(t, saturatedCore-9, appends)[0], 0.05)
}

func TestTenantsGetEqualTimeWhateverTheirConnectionsAndCosts(t *testing.T) {
	seconds := measureGrants(t, saturatedCore,
		source{Work{Tenant: "many", Cost: testCost}, 1000}, source{Work{Tenant: "few", Cost: testCost}, 4},
		source{Work{Tenant: "costly", Cost: 8 * testCost}, 100})
	require.InEpsilon(t, seconds[0], seconds[1], 0.05)
	require.InEpsilon(t, seconds[0], seconds[2], 0.05)
}

// contendedCore is idle in every check but that of a new call, so that all work waits.
type contendedCore struct{ checkTime atomic.Int64 }

func (*contendedCore) CountAll() int { return 1 }

func (c *contendedCore) CountIdle() int {
	if now := time.Now().UnixNano(); c.checkTime.Swap(now) == now {
		return -MaxRunQueue
	}
	return 1
}

func TestClassesDivideIdleTimeByWeight(t *testing.T) {
	appends, reads := source{Work{Class: Append, Cost: testCost}, 100}, source{Work{Class: Read, Cost: testCost}, 1000}
	seconds := measureGrants(t, new(contendedCore), appends, reads)
	require.InEpsilon(t, float64(weights[Append]/weights[Read]), seconds[0]/seconds[1], 0.1)
	require.Greater(t, measureGrants(t, new(contendedCore), reads)[0], 3.0, "reads alone get all idle time")
}

// In the order of arrival, all work would be late soon after the start.
func TestEachPolicyKeepsWorkTimelyUnderOverload(t *testing.T) {
	const capacity = int64(time.Second / guaranteedDivisor * 12 / weightSum / testCost)
	const maxWait, workCount = 100 * time.Millisecond, 4 * capacity
	for policy, isTimely := range map[Policy]bool{Wait: false, Refuse: true, RefuseOldest: true, Defer: true, Shed: true} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := New(saturatedCore)
			var timelyCount, promptCount atomic.Int64
			var goroutines sync.WaitGroup
			for range workCount {
				goroutines.Go(func() {
					wait := scheduler.Acquire(Work{Cost: testCost, Policy: policy, MaxWait: maxWait}).Wait
					if wait < maxWait {
						timelyCount.Add(1)
					}
					if wait < maxWait/10 {
						promptCount.Add(1)
					}
				})
				time.Sleep(time.Second / time.Duration(workCount))
			}
			goroutines.Wait()
			require.Equal(t, isTimely, timelyCount.Load() > capacity*2/3, "policy=%d timelyCount=%d", policy, timelyCount.Load())
			require.Equal(t, policy == RefuseOldest, promptCount.Load() > capacity*2/3, "policy=%d", policy)
		})
	}
}

// offerWork calls Acquire twice as often as a saturatedCore grants work, for duration. It returns the grants of the second half.
func offerWork(scheduler *Scheduler, work Work, duration time.Duration) (grants []Grant) {
	interval := work.Cost * guaranteedDivisor * weightSum / weights[work.Class] / 2
	grants = make([]Grant, duration/interval)
	var goroutines sync.WaitGroup
	for index := range grants {
		goroutines.Go(func() { grants[index] = scheduler.Acquire(work) })
		time.Sleep(interval)
	}
	goroutines.Wait()
	return grants[len(grants)/2:]
}

func TestShedWorkWaitsBrieflyOnceTheOverloadIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lateCount int
		grants := offerWork(New(saturatedCore), Work{Cost: testCost, Policy: Shed, MaxWait: 500 * time.Millisecond}, 4*time.Second)
		for _, grant := range grants {
			require.Less(t, grant.Wait, 2*shedWait)
			if grant.IsLate {
				lateCount++
			}
		}
		require.InEpsilon(t, len(grants)/2, lateCount, 0.1)
	})
}

func TestQueueOfHandshakesShortensTheWaitOfShedWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(saturatedCore)
		var handshakes sync.WaitGroup
		defer handshakes.Wait()
		handshakes.Go(func() { offerWork(scheduler, Work{Class: Connect, Cost: testCost}, 2*time.Second) })
		for _, grant := range offerWork(scheduler, Work{Cost: testCost, Policy: Shed, MaxWait: time.Hour}, 2*time.Second) {
			require.Less(t, grant.Wait, 2*shedWait)
		}
	})
}

// A connection with a backlog needs several grants. If each took a whole turn, its requests would all be late, for good.
func TestLateWorkContinuesBeforeYoungerWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(saturatedCore)
		work := Work{Cost: testCost, Policy: Defer, MaxWait: 100 * time.Millisecond}
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { offerWork(scheduler, work, 3*time.Second) })
		time.Sleep(2 * time.Second)
		continued := work
		continued.Age = time.Second
		require.Less(t, scheduler.Acquire(continued).Wait, work.MaxWait/10)
	})
}
