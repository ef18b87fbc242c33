package audit

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

// DirectoryName is that of the audit log in a data directory.
const DirectoryName = "audit"

const (
	eventsSuffix = ".jsonl"
	copiesSuffix = ".copies.jsonl"
)

// Log is the audit log of one node.
type Log struct {
	nodeName string
	// queues have the events of this node, and copyQueues those that other nodes have sent, for copiedKinds.
	queues, copyQueues map[Kind]*queue
	// listingSlot has an element during ListEvents, which holds all events of one kind in memory.
	listingSlot chan struct{}
	// historySlot has an element during sendHistory, which does so too.
	historySlot chan struct{}

	mutex sync.Mutex
	// lastTime is that of the latest event, in Unix nanoseconds. No two events of a process have the same.
	lastTime int64
	// senders has an element for each running call of CopyEvents.
	senders map[*sender]struct{}
}

// New returns the log in dataDirectory, which the caller has locked until Close. It touches no file before its first event.
func New(fileSystem vfs.FS, dataDirectory, nodeName string, logger *slog.Logger) *Log {
	l := &Log{
		nodeName: nodeName, queues: map[Kind]*queue{}, copyQueues: map[Kind]*queue{}, senders: map[*sender]struct{}{},
		listingSlot: make(chan struct{}, 1), historySlot: make(chan struct{}, 1),
	}
	newQueue := func(kind Kind, suffix string) *queue {
		return &queue{
			kind: kind, logger: logger, createEvent: l.createEvent, diskSlot: make(chan struct{}, 1),
			files: eventFiles{
				fileSystem: fileSystem, kind: kind, hasCopies: suffix == copiesSuffix,
				path: filepath.Join(dataDirectory, DirectoryName, string(kind)+suffix),
			},
			warnings: rate.Sometimes{Interval: time.Minute},
			counted:  map[Event]*weirv1.AuditEvent{}, originCounts: map[Origin]int{},
		}
	}
	for _, kind := range Kinds {
		l.queues[kind] = newQueue(kind, eventsSuffix)
	}
	for _, kind := range copiedKinds {
		l.copyQueues[kind] = newQueue(kind, copiesSuffix)
	}
	return l
}

func (l *Log) createEvent(kind Kind, event Event) *weirv1.AuditEvent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now().UnixNano()
	if now <= l.lastTime && l.lastTime-now < int64(time.Millisecond) {
		now = l.lastTime + 1
	}
	l.lastTime = now
	return &weirv1.AuditEvent{
		TimeUnixNanos: now, Node: l.nodeName, Kind: string(kind), Caller: event.Caller, Address: event.Address,
		Operation: event.Operation, Detail: event.Detail, Result: event.Result, Error: event.Error, Count: 1,
	}
}

// Record adds event with the result of its call, which is err. Only for KindDestructive and KindTrim does it wait for disks.
func (l *Log) Record(kind Kind, event Event, err error) {
	if l == nil {
		return
	}
	result := status.Convert(err)
	event.Result, event.Error = result.Code().String(), result.Message()
	if kind == KindRefusal {
		event.Origin = event.removePort()
		l.queues[kind].addEvent(event)
		return
	}
	l.storeEvent(kind, l.createEvent(kind, event.shorten()), countRequiredDisks(kind))
}

// countRequiredDisks returns the number of disks that should have the result of a call before its answer.
func countRequiredDisks(kind Kind) int {
	if kind == KindDestructive || kind == KindTrim {
		return 2
	}
	return 0
}

// storeEvent adds event to the files of kind, here and on the holders of copies. It returns once diskCount disks have it,
// when the others have failed, or after diskTimeout.
func (l *Log) storeEvent(kind Kind, event *weirv1.AuditEvent, diskCount int) {
	q := l.queues[kind]
	isQueued := q.addCreatedEvents(event)
	if !isQueued && event.Result != ResultStarted {
		q.addEvent(Event{Operation: omittedOperation})
	}
	l.mutex.Lock()
	attemptCount := len(l.senders) + 1
	results := make(chan bool, attemptCount)
	for s := range l.senders {
		s.addEvent(kind, event, results)
	}
	l.mutex.Unlock()
	if diskCount == 0 {
		return
	}
	go func() { results <- q.flush() && isQueued }()
	timeout := time.After(diskTimeout)
	for ; diskCount > 0 && attemptCount > 0; attemptCount-- {
		select {
		case isDurable := <-results:
			if isDurable {
				diskCount--
			}
		case <-timeout:
			return
		}
	}
}

// IsRefusal reports whether err belongs to KindRefusal.
func IsRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.Unauthenticated || code == codes.PermissionDenied
}

// ListEvents returns the page of this node's events and copies that request selects.
func (l *Log) ListEvents(ctx context.Context, request *weirv1.ListAuditEventsRequest) (*weirv1.ListAuditEventsResponse, error) {
	page := &weirv1.ListAuditEventsResponse{}
	if l == nil {
		return page, nil
	}
	select {
	case l.listingSlot <- struct{}{}:
		defer func() { <-l.listingSlot }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	for _, kind := range Kinds {
		if len(request.Kinds) > 0 && !slices.Contains(request.Kinds, string(kind)) {
			continue
		}
		events, damagedCount, err := l.readEvents(ctx, kind)
		part := &weirv1.ListAuditEventsResponse{Events: slices.DeleteFunc(events, func(event *weirv1.AuditEvent) bool {
			return event.Kind != string(kind) || event.TimeUnixNanos < request.SinceUnixNanos ||
				(request.BeforeUnixNanos != 0 && event.TimeUnixNanos >= request.BeforeUnixNanos)
		})}
		if err != nil {
			part.Problems = append(part.Problems, fmt.Sprintf("%s cannot read its events of kind %s: %v", l.nodeName, kind, err))
		}
		if damagedCount > 0 {
			part.Problems = append(part.Problems, fmt.Sprintf("%s has %d damaged lines of kind %s", l.nodeName, damagedCount, kind))
		}
		MergePage(page, part)
	}
	return page, nil
}

// readEvents returns the distinct events in the files and queues of kind, and whatever it could read beside an error.
func (l *Log) readEvents(ctx context.Context, kind Kind) (events []*weirv1.AuditEvent, damagedCount int, err error) {
	var copies []*weirv1.AuditEvent
	var damagedCopyCount int
	var copiesErr error
	var reading sync.WaitGroup // A hung disk costs one diskTimeout.
	if q := l.copyQueues[kind]; q != nil {
		reading.Go(func() { copies, damagedCopyCount, copiesErr = q.readEvents(ctx) })
	}
	events, damagedCount, err = l.queues[kind].readEvents(ctx)
	reading.Wait()
	return removeDuplicates(append(events, copies...)), damagedCount + damagedCopyCount, cmp.Or(err, copiesErr)
}

// Close writes the queued events. Later ones may be lost.
func (l *Log) Close() {
	var flushes sync.WaitGroup
	for _, q := range l.queues {
		flushes.Go(q.close)
	}
	for _, q := range l.copyQueues {
		flushes.Go(q.close)
	}
	flushes.Wait()
}
