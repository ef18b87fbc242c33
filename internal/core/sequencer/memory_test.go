package sequencer

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// maintain commits the control entries that policy needs until endTime, as an otherwise idle leader does.
func (l *testLog) maintain(policy Policy, endTime time.Duration) {
	for entryCount := 0; ; entryCount++ {
		require.Less(l.t, entryCount, 20)
		plan := l.state.PlanMaintenance(policy, l.term, l.now)
		if plan.Command == 0 || l.now+plan.Delay > endTime {
			l.now = endTime
			return
		}
		l.now += plan.Delay
		if plan.Delay == 0 {
			l.commit(EncodeControl(plan.Command, plan.Operand))
		}
	}
}

func TestIdleLogShrinksToItsProducerQuota(t *testing.T) {
	const producerCount, quotaBytes = 3000, 10 * producerMemoryBytes
	l := createTestLog(t)
	policy := Policy{ProducerQuotaBytes: quotaBytes}
	for id := range uint64(producerCount) {
		l.requireAppend(createNumbered(id+1, 0, 1), "a", OutcomeStored, id)
		l.maintain(policy, l.now)
	}
	l.maintain(policy, MinProducerRetention-1)
	l.restart()
	l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeDuplicate, 0)

	l.maintain(policy, 2*MinProducerRetention)
	require.EqualValues(t, quotaBytes, l.state.ProducerBytes())
	require.LessOrEqual(t, len(l.applied.producers.slots), 16)
	l.restart()
	l.requireAppend(createNumbered(2, 0, 1), "a", OutcomeProducerExpired, 0)
	l.requireAppend(createNumbered(producerCount, 0, 1), "a", OutcomeDuplicate, producerCount-1)

	l.maintain(policy, time.Hour)
	require.Zero(t, l.state.ProducerBytes())
	require.Zero(t, l.state.PlanMaintenance(policy, l.term, l.now))
}

func TestQuotaBoundsResultsThatAreNeverAcknowledged(t *testing.T) {
	const appendsPerSecond, appendCount = 100, 6000
	l := createTestLog(t)
	l.commit(EncodeControl(CommandSetProducerQuota, 1024))
	for ordinal := uint64(1); ordinal <= appendCount; ordinal++ {
		header := createNumbered(1, 0, ordinal)
		header.RecordCount = uint32(1 + ordinal%5)
		l.now += time.Second / appendsPerSecond
		l.commitAppend(header, "a")
	}
	require.LessOrEqual(t, l.state.producers.closedRunCount, 6*appendsPerSecond)
	l.restart()
	require.Equal(t, OutcomeDuplicate,
		l.commitAppend(createNumbered(1, 0, appendCount-4*appendsPerSecond), "a").Outcome)
	l.requireAppend(createNumbered(1, 0, 1), "a", OutcomeProducerExpired, 0)
}

// Any attempt may commit again at any later time, whatever was evicted in between.
func TestEvictionUnderQuotaNeverStoresTwice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createTestLog(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var producers [30]Producer
		var attempts []Producer
		offsets := map[Producer]uint64{}
		for step := range 600 {
			l.now += time.Duration(random.IntN(700)) * time.Millisecond
			if step%100 == 0 {
				l.commit(EncodeControl(CommandSetProducerQuota, 1+random.Uint64N(20*producerMemoryBytes)))
				l.restart()
			}
			id := random.IntN(len(producers))
			producers[id].ID = uint64(id + 1)
			attempts = append(attempts, producers[id])
			result := l.commitAppend(Header{Producer: producers[id]}, "a")
			if result.Outcome == OutcomeProducerExpired {
				producers[id] = Producer{Epoch: producers[id].Epoch + 1, BeginIndex: l.index}
			} else {
				require.Equal(t, OutcomeStored, result.Outcome)
				offsets[producers[id]] = result.Offset
				producers[id].Sequence++
			}
			repeated := attempts[max(0, len(attempts)-1-random.IntN(60))]
			needsBeginIndex := l.state.NeedsBeginIndex(&repeated)
			result = l.commitAppend(Header{Producer: repeated}, "a")
			if offset, isStored := offsets[repeated]; isStored && result.Outcome == OutcomeDuplicate {
				require.Equal(t, offset, result.Offset)
			} else {
				require.Contains(t, []Outcome{OutcomeProducerExpired, OutcomeProducerFenced}, result.Outcome)
			}
			require.False(t, needsBeginIndex && result.Outcome != OutcomeProducerExpired)
		}
	})
}

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestProducerBytesCoverTheHeap(t *testing.T) {
	requireProducerBytesCoverTheHeap(t, func(l *testLog, id uint64) { l.commitAppend(createNumbered(id, 0, 1), "a") })
}

func requireProducerBytesCoverTheHeap(t *testing.T, addProducer func(l *testLog, id uint64)) {
	initialBytes := measureLiveBytes()
	var logs []*testLog
	var chargedBytes int64
	for producerCount := uint64(50); producerCount < 500; producerCount++ {
		l := createTestLog(t)
		for id := range producerCount {
			addProducer(l, id+1)
		}
		logs = append(logs, l)
		chargedBytes += l.state.ProducerBytes()
	}
	liveBytes := measureLiveBytes() - initialBytes
	t.Logf("liveBytes=%d chargedBytes=%d", liveBytes, chargedBytes)
	require.LessOrEqual(t, liveBytes, chargedBytes)
	runtime.KeepAlive(logs)
}

func createKeyed(number int) Header { return Header{Key: HashKey(strconv.Itoa(number))} }

func TestShorterWindowFreesKeys(t *testing.T) {
	const keyCount = 10_000
	l := createUpgradedLog(t)
	l.setKeyWindow(24 * time.Hour)
	for number := range keyCount {
		l.commitAppend(createKeyed(number), "a")
	}
	l.setKeyWindow(time.Minute)
	policy := Policy{}
	l.maintain(policy, time.Minute-1)
	l.restart()
	l.requireAppend(createKeyed(0), "a", OutcomeDuplicate, 0)
	l.requireAppend(createKeyed(keyCount), "a", OutcomeStored, keyCount)

	l.now = time.Minute
	l.requireAppend(createKeyed(0), "b", OutcomeStored, keyCount+1)
	require.Equal(t, 2, l.state.keys.getLength())
	l.restart()
	l.requireAppend(createKeyed(keyCount), "a", OutcomeDuplicate, keyCount)
	l.maintain(policy, 2*time.Minute)
	require.Zero(t, l.state.KeyCount())
}

// A key lives for at least the shortest window since its creation, and a restart finds the same keys.
func TestChangingWindowsNeverExpireKeysEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := createUpgradedLog(t)
		var creationTimes, windows []time.Duration
		for number := range 40 {
			l.setKeyWindow(time.Duration(rapid.IntRange(1, 60).Draw(t, "windowSeconds")) * time.Second)
			idleTime := time.Duration(rapid.IntRange(0, 5000).Draw(t, "idleMilliseconds")) * time.Millisecond
			l.maintain(Policy{}, l.now+idleTime)
			l.commitAppend(createKeyed(number), "a")
			creationTimes = append(creationTimes, l.now)
			windows = append(windows, l.keyWindow)
			for earlier := range windows {
				windows[earlier] = min(windows[earlier], l.keyWindow)
				isLive := l.state.ContainsKey(createKeyed(earlier).Key)
				require.Equal(t, l.applied.IsKeyLive(&l.keys[earlier]), isLive)
				require.True(t, isLive || l.now >= creationTimes[earlier]+windows[earlier])
			}
			l.restart()
		}
	})
}

func TestChosenKeysDoNotCollide(t *testing.T) {
	const keyCount = 5000
	var table keyTable
	for number := 0; table.count < keyCount; number++ {
		if hash := HashKey(fmt.Sprint(number)); hash[3] == 0 {
			table.insert(&Key{Hash: hash, TimeSeconds: 1})
		}
	}
	probeCount := 0
	for slot, value := range table.index {
		if value != 0 {
			homeSlot := table.index.getHomeSlot(table.getByPosition(table.getPosition(value))[:])
			probeCount += 1 + (slot-homeSlot+len(table.index))%len(table.index)
		}
	}
	require.Less(t, probeCount, 10*keyCount)
}
