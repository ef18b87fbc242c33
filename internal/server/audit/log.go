package audit

import (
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

// Log is the audit log of one node.
type Log struct {
	nodeName string
	queues   map[Kind]*queue
	// listingSlot has an element during ListEvents, which holds all events of one kind in memory.
	listingSlot chan struct{}

	mutex sync.Mutex
	// lastTime is that of the latest event, in Unix nanoseconds. No two events of a process have the same.
	lastTime int64
}

// New returns the log in dataDirectory, which the caller has locked until Close. It touches no file before its first event.
func New(fileSystem vfs.FS, dataDirectory, nodeName string, logger *slog.Logger) *Log {
	l := &Log{nodeName: nodeName, queues: map[Kind]*queue{}, listingSlot: make(chan struct{}, 1)}
	for _, kind := range Kinds {
		l.queues[kind] = &queue{
			kind: kind, logger: logger, createEvent: l.createEvent, diskSlot: make(chan struct{}, 1),
			files:    eventFiles{fileSystem: fileSystem, path: filepath.Join(dataDirectory, DirectoryName, string(kind)+".jsonl")},
			warnings: rate.Sometimes{Interval: time.Minute},
			counted:  map[Event]*weirv1.AuditEvent{}, originCounts: map[Origin]int{},
		}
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

// Record adds event with the result of its call, which is err. Only for KindDestructive and KindTrim does it wait for the disk.
func (l *Log) Record(kind Kind, event Event, err error) {
	if l == nil {
		return
	}
	result := status.Convert(err)
	event.Result, event.Error = result.Code().String(), result.Message()
	if kind == KindRefusal {
		event.Origin = event.removePort()
	}
	l.queues[kind].addEvent(event)
	if kind == KindDestructive || kind == KindTrim {
		l.queues[kind].flush()
	}
}

// IsRefusal reports whether err belongs to KindRefusal.
func IsRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.Unauthenticated || code == codes.PermissionDenied
}

// ListEvents returns the page of this node's events that request selects.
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
		events, damagedCount, err := l.queues[kind].readEvents(ctx)
		part := &weirv1.ListAuditEventsResponse{Events: slices.DeleteFunc(events, func(event *weirv1.AuditEvent) bool {
			return event.TimeUnixNanos < request.SinceUnixNanos ||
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

// Close writes the queued events. Later ones may be lost.
func (l *Log) Close() {
	var flushes sync.WaitGroup
	for _, q := range l.queues {
		flushes.Go(q.close)
	}
	flushes.Wait()
}
