package engine

import "time"

// delayWindow is about the time over which task latencies are averaged.
const delayWindow = 500 * time.Millisecond

// delayEstimator measures how slow apply is on the node as a whole. It averages over tasks, so that one
// slow log among many does not make the node look slow.
type delayEstimator struct {
	pendingCount int
	// progressTime is the later of the last completion and the time at which tasks became pending.
	progressTime time.Time
	// The sums cover the current and the previous window.
	windowStart time.Time
	latencySums [2]time.Duration
	taskCounts  [2]int64
}

func (d *delayEstimator) addTask(now time.Time) {
	if d.pendingCount == 0 {
		d.progressTime = now
	}
	d.pendingCount++
}

func (d *delayEstimator) removeTasks(count int) { d.pendingCount -= count }

func (d *delayEstimator) completeTask(submitTime, now time.Time) {
	d.advanceWindow(now)
	d.pendingCount--
	d.progressTime = now
	d.latencySums[0] += now.Sub(submitTime)
	d.taskCounts[0]++
}

// advanceWindow keeps the last samples for as long as tasks are pending and none completes.
func (d *delayEstimator) advanceWindow(now time.Time) {
	if now.Sub(d.windowStart) < delayWindow || (d.taskCounts[0] == 0 && d.pendingCount > 0) {
		return
	}
	d.windowStart = now
	d.latencySums = [2]time.Duration{0, d.latencySums[0]}
	d.taskCounts = [2]int64{0, d.taskCounts[0]}
}

func (d *delayEstimator) getDelay(now time.Time) time.Duration {
	d.advanceWindow(now)
	delay := (d.latencySums[0] + d.latencySums[1]) / time.Duration(max(d.taskCounts[0]+d.taskCounts[1], 1))
	if d.pendingCount > 0 {
		delay = max(delay, now.Sub(d.progressTime))
	}
	return delay
}

// Delay returns the recent mean time from Submit to OnApplied or, if greater, the time for which tasks have
// been pending while none has completed. It does not block.
func (a *applier) Delay() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.delay.getDelay(time.Now())
}
