package audit

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	flushInterval = time.Second
	// diskTimeout is how long a caller waits for the disk. A hung or full disk must not prevent a deletion.
	diskTimeout    = time.Second
	maxQueuedBytes = 1 << 20
	// eventOverheadBytes is about the memory of a queued event beyond its encoding.
	eventOverheadBytes = 256
	// maxRefusals bounds the distinct refusals of one flush, and maxOriginRefusals those of one Origin, so that a flood
	// from one client hides no other.
	maxRefusals       = 200
	maxOriginRefusals = 20
	omittedOperation  = "omitted"
)

// queue has the events of one Kind that are not yet durable.
type queue struct {
	kind   Kind
	logger *slog.Logger
	// createEvent completes an event with the time and the node.
	createEvent func(Kind, Event) *weirv1.AuditEvent
	// diskSlot has an element while a goroutine uses files.
	diskSlot chan struct{}
	files    eventFiles
	warnings rate.Sometimes

	mutex       sync.Mutex
	events      []*weirv1.AuditEvent
	queuedBytes int
	// counted has the elements of events whose Count can still rise. No write has seen them.
	counted      map[Event]*weirv1.AuditEvent
	originCounts map[Origin]int
	// timer is not nil while a flush is scheduled.
	timer    *time.Timer
	isClosed bool
}

func (q *queue) addEvent(event Event) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isRefusal := q.kind == KindRefusal
	if q.counted[event] == nil {
		isOmitted := q.queuedBytes >= maxQueuedBytes ||
			(isRefusal && (len(q.counted) >= maxRefusals || q.originCounts[event.Origin] >= maxOriginRefusals))
		if isOmitted {
			event = Event{Operation: omittedOperation}
		} else {
			event = event.shorten()
		}
	}
	if earlier := q.counted[event]; earlier != nil {
		earlier.Count++
		return
	}
	created := q.createEvent(q.kind, event)
	q.events = append(q.events, created)
	q.queuedBytes += created.SizeVT() + eventOverheadBytes
	if isRefusal || event.Operation == omittedOperation {
		q.counted[event] = created
		q.originCounts[event.Origin]++
	}
	q.scheduleFlush()
}

// addCreatedEvents adds events that nothing changes any more, and reports whether the queue had room.
func (q *queue) addCreatedEvents(events ...*weirv1.AuditEvent) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxQueuedBytes {
		return false
	}
	q.events = append(q.events, events...)
	for _, event := range events {
		q.queuedBytes += event.SizeVT() + eventOverheadBytes
	}
	q.scheduleFlush()
	return true
}

// scheduleFlush requires the mutex.
func (q *queue) scheduleFlush() {
	if q.timer != nil || q.isClosed || len(q.events) == 0 {
		return
	}
	q.timer = time.AfterFunc(flushInterval, func() {
		q.flush()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.timer = nil
		q.scheduleFlush()
	})
}

// useFiles runs use with the disk slot, and reports whether it has returned before the end of ctx.
func (q *queue) useFiles(ctx context.Context, use func()) bool {
	select {
	case q.diskSlot <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	done := make(chan struct{})
	go func() {
		use()
		<-q.diskSlot
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// flush waits up to diskTimeout for the queued events to be written, and reports whether they are durable.
func (q *queue) flush() bool {
	ctx, cancel := context.WithTimeout(context.Background(), diskTimeout)
	defer cancel()
	var isDurable bool
	return q.useFiles(ctx, func() { isDurable = q.writeEvents() }) && isDurable
}

// writeEvents requires the disk slot.
func (q *queue) writeEvents() (isDurable bool) {
	q.mutex.Lock()
	batch, batchBytes := slices.Clip(q.events), q.queuedBytes
	clear(q.counted)
	clear(q.originCounts)
	q.mutex.Unlock()
	if len(batch) == 0 {
		return true
	}
	err := q.files.appendEvents(batch)
	if err != nil {
		q.warnings.Do(func() { q.logger.Warn("cannot write the audit log", "kind", q.kind, "error", err) })
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		q.events = slices.Clone(q.events[len(batch):])
		q.queuedBytes -= batchBytes
		return true
	}
	// While the disk fails, one event goes on counting the omitted ones, so that the queue stays bounded.
	if last, key := batch[len(batch)-1], (Event{Operation: omittedOperation}); last.Operation == omittedOperation {
		if later := q.counted[key]; later != nil {
			last.Count += later.Count
			q.events = slices.DeleteFunc(q.events, func(event *weirv1.AuditEvent) bool { return event == later })
		}
		q.counted[key] = last
	}
	return false
}

// readEvents returns the stored and the queued events, and whatever it could read beside an error.
func (q *queue) readEvents(ctx context.Context) (events []*weirv1.AuditEvent, damagedCount int, err error) {
	var lines []byte
	var queued []*weirv1.AuditEvent
	var readErr error
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	if !q.useFiles(ctx, func() {
		lines, readErr = q.files.readLines()
		queued = q.copyQueuedEvents()
	}) {
		return q.copyQueuedEvents(), 0, ctx.Err()
	}
	events, damagedCount = decodeLines(lines)
	return append(events, queued...), damagedCount, readErr
}

func (q *queue) copyQueuedEvents() (copies []*weirv1.AuditEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, event := range q.events {
		copies = append(copies, proto.CloneOf(event))
	}
	return copies
}

func (q *queue) close() {
	q.mutex.Lock()
	q.isClosed = true
	if q.timer != nil {
		q.timer.Stop()
	}
	q.mutex.Unlock()
	q.flush()
}
