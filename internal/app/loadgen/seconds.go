package loadgen

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// generatorHold exceeds the appends of any second. A generator counts its appends by itself, and exchanges its hold
// for that count when it leaves the second, so that submitting writes no memory that completing writes.
const generatorHold = 1 << 32

// period collects the outcomes and the send lag of the appends that are due in a part of the run.
type period struct {
	groups  []accumulator
	sendLag accumulator
}

func (t *secondTable) newPeriod() *period {
	return &period{groups: make([]accumulator, len(t.run.groupNames))}
}

func (p *period) merge(other *period) {
	for index := range p.groups {
		p.groups[index].merge(&other.groups[index])
	}
	p.sendLag.merge(&other.sendLag)
}

// secondState collects the outcomes of the appends that are due in one second.
type secondState struct {
	*period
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
func (c *secondCursor) addAppend(dueTime, sendLag time.Duration) *secondState {
	c.advanceTo(int(dueTime / time.Second))
	if c.current == nil {
		c.current = c.table.getSecond(c.index)
	}
	c.appendCount++
	c.current.sendLag.record(outcomeAcknowledged, sendLag)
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
	c.advanceTo(c.table.run.schedule.countSeconds())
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
		second = &secondState{period: t.newPeriod(), completed: make(chan struct{})}
		second.remainingCount.Store(int64(t.run.countGenerators()) * generatorHold)
		t.seconds[index] = second
	}
	return second
}

// removeSecond waits until every append of a second has completed. It returns nil if ctx ends first.
func (t *secondTable) removeSecond(ctx context.Context, index int) *secondState {
	second := t.getSecond(index)
	select {
	case <-second.completed:
	case <-ctx.Done():
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.seconds, index)
	return second
}

// reportSeconds sets the statistics of the appends in result. It returns when all have completed, or when ctx ends.
func (t *secondTable) reportSeconds(ctx context.Context, result *Result) {
	config := &t.run.config
	total := t.newPeriod()
	for _, step := range t.run.schedule {
		stepTotal := t.newPeriod()
		for range (schedule{step}).countSeconds() {
			second := t.removeSecond(ctx, len(result.Seconds))
			if second == nil {
				return
			}
			stepTotal.merge(second.period)
			interval := Interval{Second: len(result.Seconds), Breakdown: t.summarizeGroups(second.groups)}
			result.Seconds = append(result.Seconds, interval)
			if config.OnSecond != nil {
				config.OnSecond(interval)
			}
		}
		total.merge(stepTotal)
		if config.StopLatency > 0 && mergeGroups(stepTotal.groups).isMedianAbove(config.StopLatency) {
			t.run.isStopped.Store(true)
		}
		if len(config.Steps) > 0 {
			result.Steps = append(result.Steps, StepResult{
				Rate: step.Rate, DurationSeconds: step.Duration.Seconds(), Breakdown: t.summarizePeriod(stepTotal),
			})
		}
	}
	result.Breakdown = t.summarizePeriod(total)
	result.MaxSendLagMs = result.SendLag.MaxMs
}

func (t *secondTable) summarizePeriod(outcomes *period) Breakdown {
	breakdown := t.summarizeGroups(outcomes.groups)
	breakdown.SendLag = new(outcomes.sendLag.summarize(t.run.config.Histograms))
	return breakdown
}

func mergeGroups(groups []accumulator) *accumulator {
	total := &accumulator{}
	for index := range groups {
		total.merge(&groups[index])
	}
	return total
}

func (t *secondTable) summarizeGroups(groups []accumulator) Breakdown {
	var breakdown Breakdown
	for groupIndex, name := range t.run.groupNames {
		if name == "" {
			continue
		}
		if breakdown.Groups == nil {
			breakdown.Groups = make(map[string]Statistics)
		}
		breakdown.Groups[name] = groups[groupIndex].summarize(t.run.config.Histograms)
	}
	breakdown.Statistics = mergeGroups(groups).summarize(t.run.config.Histograms)
	return breakdown
}
