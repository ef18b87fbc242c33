package audit

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Change is a call whose start has been recorded. A nil *Change records nothing.
type Change struct {
	log   *Log
	start *weirv1.AuditEvent
}

// BeginChange records event with ResultStarted, and waits for one disk, so that no crash hides a change that follows.
func (l *Log) BeginChange(kind Kind, event Event) *Change {
	if l == nil {
		return nil
	}
	event.Result = ResultStarted
	change := &Change{log: l, start: l.createEvent(kind, event.shorten())}
	l.storeEvent(kind, change.start, 1)
	return change
}

// RecordResult replaces ResultStarted by the result of the call, which is err. It waits like Log.Record. The caller records
// a refusal itself.
func (c *Change) RecordResult(err error) {
	if c == nil {
		return
	}
	kind, code := Kind(c.start.Kind), status.Code(err)
	event := proto.CloneOf(c.start)
	event.Result, event.Error = code.String(), shortenText(status.Convert(err).Message(), maxFieldBytes)
	switch {
	case IsRefusal(err):
		event.Kind = string(KindRefusal)
	case kind == KindDestructive && (code == codes.NotFound || code == codes.InvalidArgument):
		event.Kind = string(KindChange)
		c.log.storeEvent(KindChange, event, 0)
	}
	// In the files of another kind than its own, an event only hides its start.
	c.log.storeEvent(kind, event, countRequiredDisks(Kind(event.Kind)))
}
