package audit

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	sendTimeout   = 5 * time.Second
	retryInterval = time.Second
	// maxBackoff bounds the delay of a history that keeps failing, as for a file that cannot be read.
	maxBackoff = time.Minute
)

// SendFunc passes request to the StoreCopies of another node.
type SendFunc func(ctx context.Context, request *weirv1.StoreAuditCopiesRequest) error

// StoreCopies makes the events of request durable. Without events, it tests whether the disk has taken the earlier ones.
func (l *Log) StoreCopies(request *weirv1.StoreAuditCopiesRequest) error {
	q := l.copyQueues[Kind(request.Kind)]
	if q == nil {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "kind is %.64q, expected one of %v", request.Kind, copiedKinds)
	}
	var events []*weirv1.AuditEvent
	damagedCount := 0
	lineCount := bytes.Count(request.Lines, []byte{'\n'})
	if lineCount <= PageSize {
		events, damagedCount = decodeLines(request.Lines)
	}
	if lineCount > PageSize || damagedCount > 0 {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_INVALID, "lines must be at most %d events in JSON", PageSize)
	}
	// A flush makes room in a full queue.
	isQueued := q.addCreatedEvents(events...) || (q.flush() && q.addCreatedEvents(events...))
	if !isQueued || !q.flush() {
		return weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s cannot write its audit log", l.nodeName)
	}
	return nil
}

// CopyEvents gives another node every event and copy that this one has, and each new event, until ctx ends.
func (l *Log) CopyEvents(ctx context.Context, send SendFunc) {
	s := &sender{log: l, send: send, streams: map[Kind]*stream{}}
	var loops sync.WaitGroup
	for _, kind := range copiedKinds {
		s.streams[kind] = &stream{newEvents: make(chan newEvent, PageSize), isIncomplete: make(chan struct{}, 1)}
	}
	l.mutex.Lock()
	l.senders[s] = struct{}{}
	l.mutex.Unlock()
	for _, kind := range copiedKinds {
		s.streams[kind].markIncomplete()
		loops.Go(func() { s.sendNewEvents(ctx, kind) })
		loops.Go(func() { s.repairCopies(ctx, kind) })
	}
	<-ctx.Done()
	l.mutex.Lock()
	delete(l.senders, s)
	l.mutex.Unlock()
	loops.Wait()
}

// sender copies events to one node. A new event gets one attempt. After a failure, the whole history of its kind is sent,
// so a sender stores nothing and holds little memory for a node that is down.
type sender struct {
	log     *Log
	send    SendFunc
	streams map[Kind]*stream
}

// stream is the state of a sender for one Kind.
type stream struct {
	newEvents chan newEvent
	// isIncomplete has an element if the other node may lack an event that is not in newEvents.
	isIncomplete chan struct{}
}

type newEvent struct {
	event  *weirv1.AuditEvent
	result chan<- bool
}

func (s *stream) markIncomplete() {
	select {
	case s.isIncomplete <- struct{}{}:
	default:
	}
}

// addEvent does not block. result, which must have room, gets whether the other node has made event durable.
func (s *sender) addEvent(kind Kind, event *weirv1.AuditEvent, result chan<- bool) {
	select {
	case s.streams[kind].newEvents <- newEvent{event, result}:
	default:
		s.streams[kind].markIncomplete()
		result <- false
	}
}

func (s *sender) sendEvents(ctx context.Context, kind Kind, events []*weirv1.AuditEvent) error {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	return s.send(ctx, &weirv1.StoreAuditCopiesRequest{Kind: string(kind), Lines: encodeLines(events)})
}

func (s *sender) sendNewEvents(ctx context.Context, kind Kind) {
	source := s.streams[kind]
	for {
		var batch []newEvent
		select {
		case first := <-source.newEvents:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for len(batch) < PageSize && len(source.newEvents) > 0 {
			batch = append(batch, <-source.newEvents)
		}
		var events []*weirv1.AuditEvent
		for _, element := range batch {
			events = append(events, element.event)
		}
		err := s.sendEvents(ctx, kind, events)
		if err != nil {
			source.markIncomplete()
		}
		for _, element := range batch {
			element.result <- err == nil
		}
	}
}

// repairCopies sends the history of kind whenever the other node may lack a part of it.
func (s *sender) repairCopies(ctx context.Context, kind Kind) {
	var backoff time.Duration
	for {
		select {
		case <-s.streams[kind].isIncomplete:
		case <-ctx.Done():
			return
		}
		if s.sendHistory(ctx, kind) == nil {
			backoff = 0
			continue
		}
		s.streams[kind].markIncomplete()
		timer.Wait(ctx, backoff)
		backoff = min(2*backoff+retryInterval, maxBackoff)
		// An empty request saves reading the files for a node that takes none.
		for isAvailable := false; !isAvailable && ctx.Err() == nil; {
			timer.Wait(ctx, retryInterval)
			isAvailable = s.sendEvents(ctx, kind, nil) == nil
		}
	}
}

func (s *sender) sendHistory(ctx context.Context, kind Kind) error {
	select {
	case s.log.historySlot <- struct{}{}:
		defer func() { <-s.log.historySlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	events, _, readErr := s.log.readEvents(ctx, kind)
	for page := range slices.Chunk(events, PageSize) {
		if err := s.sendEvents(ctx, kind, page); err != nil {
			return err
		}
	}
	return readErr
}
