package loadgen

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// generatorHold exceeds the appends of any second. A generator counts its appends by itself, and exchanges its hold
// for that count when it leaves the second, so that submitting writes no shared memory.
const generatorHold = 1 << 32

// secondState collects the outcomes of the appends that are due in one second.
type secondState struct {
	groups []accumulator
	// remainingCount counts the appends without an outcome, and generatorHold for each generator that may add more.
	remainingCount atomic.Int64
	completed      chan struct{}
}

func (s *secondState) recordOutcome(groupIndex int, result outcome, latency time.Duration) {
	s.groups[groupIndex].record(result, latency)
	s.release(1)
}

func (s *secondState) release(count int64) {
	if s.remainingCount.Add(-count) == 0 {
		close(s.completed)
	}
}

// secondCursor is one generator's position in a secondTable.
type secondCursor struct {
	table *secondTable
	// index is the first second that the generator has not left. current is that second, or nil.
	index       int
	current     *secondState
	appendCount int64
}

// addAppend returns the second that waits for the outcome of an append. dueTime must not decrease.
func (c *secondCursor) addAppend(dueTime time.Duration) *secondState {
	c.advanceTo(int(dueTime / time.Second))
	if c.current == nil {
		c.current = c.table.getSecond(c.index)
	}
	c.appendCount++
	return c.current
}

func (c *secondCursor) advanceTo(index int) {
	for ; c.index < index; c.index++ {
		c.table.getSecond(c.index).release(generatorHold - c.appendCount)
		c.current = nil
		c.appendCount = 0
	}
}

// close leaves the remaining seconds.
func (c *secondCursor) close() {
	c.advanceTo(int((c.table.run.config.Duration + time.Second - 1) / time.Second))
}

// secondTable holds the seconds that have not been reported.
type secondTable struct {
	run     *run
	mutex   sync.Mutex
	seconds map[int]*secondState
}

func newSecondTable(r *run) *secondTable {
	return &secondTable{run: r, seconds: make(map[int]*secondState)}
}

func (t *secondTable) getSecond(index int) *secondState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	second := t.seconds[index]
	if second == nil {
		second = &secondState{groups: make([]accumulator, len(t.run.groupNames)), completed: make(chan struct{})}
		second.remainingCount.Store(int64(t.run.countGenerators()) * generatorHold)
		t.seconds[index] = second
	}
	return second
}

// reportSeconds returns when every append has completed, or when ctx ends.
func (t *secondTable) reportSeconds(ctx context.Context) (total Breakdown, intervals []Interval) {
	config := &t.run.config
	totals := make([]accumulator, len(t.run.groupNames))
	for index := 0; time.Duration(index)*time.Second < config.Duration; index++ {
		second := t.getSecond(index)
		select {
		case <-second.completed:
		case <-ctx.Done():
			return Breakdown{}, nil
		}
		t.mutex.Lock()
		delete(t.seconds, index)
		t.mutex.Unlock()
		for groupIndex := range totals {
			totals[groupIndex].merge(&second.groups[groupIndex])
		}
		interval := Interval{Second: index, Breakdown: t.summarizeGroups(second.groups)}
		intervals = append(intervals, interval)
		if config.OnSecond != nil {
			config.OnSecond(interval)
		}
	}
	return t.summarizeGroups(totals), intervals
}

func (t *secondTable) summarizeGroups(groups []accumulator) Breakdown {
	var breakdown Breakdown
	var total accumulator
	for groupIndex, name := range t.run.groupNames {
		total.merge(&groups[groupIndex])
		if name == "" {
			continue
		}
		if breakdown.Groups == nil {
			breakdown.Groups = make(map[string]Statistics)
		}
		breakdown.Groups[name] = groups[groupIndex].summarize(t.run.config.Histograms)
	}
	breakdown.Statistics = total.summarize(t.run.config.Histograms)
	return breakdown
}
