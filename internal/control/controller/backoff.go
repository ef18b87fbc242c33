package controller

import "time"

const (
	minBackoff = 10 * time.Second
	maxBackoff = time.Hour
)

// backoff keeps balancing away from the leader or the replicas of one log. The delay doubles with each change, so a
// log whose load keeps shifting, or whose replicas undo a transfer, is disturbed ever less.
type backoff struct{ changedAt, delay, endTime time.Duration }

func (b *backoff) isActive(now time.Duration) bool { return now < b.endTime }

func (b *backoff) extend(endTime time.Duration) { b.endTime = max(b.endTime, endTime) }

func (b *backoff) recordChange(now time.Duration) {
	if now-b.changedAt > 2*maxBackoff {
		b.delay = 0
	}
	b.changedAt = now
	b.delay = min(max(2*b.delay, minBackoff), maxBackoff)
	b.extend(now + b.delay)
}
