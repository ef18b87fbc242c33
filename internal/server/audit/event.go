package audit

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Kind is the value of weirv1.AuditEvent.Kind.
type Kind string

// The kinds.
const (
	// KindDestructive is an administrative change that may have removed records, a protection, a node or a token.
	KindDestructive Kind = "destructive"
	// KindTrim is a requested removal of a log's oldest records. Kafka Streams requests so many that they would displace
	// the events of KindDestructive within an hour.
	KindTrim Kind = "trim"
	// KindChange is any other administrative change, or a destructive one that certainly had no effect.
	KindChange Kind = "change"
	// KindCursor is the rewind or deletion of a cursor.
	KindCursor Kind = "cursor"
	// KindRefusal is a refusal of authentication or of a right.
	KindRefusal Kind = "refusal"
)

// Kinds lists every Kind.
var Kinds = []Kind{KindDestructive, KindTrim, KindChange, KindCursor, KindRefusal}

// copiedKinds are those of which other nodes keep copies. A caller without a token must cause no work on another node.
var copiedKinds = []Kind{KindDestructive, KindTrim, KindChange, KindCursor}

// ResultStarted is the result of a change that is in progress, or that a crash has interrupted.
const ResultStarted = "Started"

const (
	// maxDetailBytes and maxFieldBytes keep a page of events below weirv1.MaxMessageBytes.
	maxDetailBytes = 2048
	maxFieldBytes  = 384
	// PageSize is the number of events in a page, apart from those that have the time of its last one.
	PageSize = 500
)

// Origin identifies the sender of a call.
type Origin struct {
	Caller, Address string
}

type originKey struct{}

// WithOrigin returns a context whose calls a node makes on behalf of origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// FindOrigin returns the argument of WithOrigin.
func FindOrigin(ctx context.Context) (origin Origin, isFound bool) {
	origin, isFound = ctx.Value(originKey{}).(Origin)
	return origin, isFound
}

// removePort lets the refusals of a client that reconnects share a line.
func (o Origin) removePort() Origin {
	if host, _, err := net.SplitHostPort(o.Address); err == nil {
		o.Address = host
	}
	return o
}

// Event has the fields of weirv1.AuditEvent that the caller of Log.Record knows.
type Event struct {
	Origin
	Operation, Detail, Result, Error string
}

// shorten returns a copy of valid UTF-8 without secrets that retains no part of a request.
func (e Event) shorten() Event {
	for _, field := range []*string{&e.Caller, &e.Address, &e.Operation, &e.Result, &e.Error} {
		*field = shortenText(*field, maxFieldBytes)
	}
	e.Detail = shortenText(e.Detail, maxDetailBytes)
	return e
}

func shortenText(text string, maxBytes int) string {
	if len(text) > maxBytes {
		text = text[:maxBytes] + "..."
	}
	return strings.Clone(RemoveSecrets(strings.ToValidUTF8(text, "?")))
}

// removeDuplicates keeps one element for each event, at the index of its first one. A result replaces ResultStarted.
func removeDuplicates(events []*weirv1.AuditEvent) []*weirv1.AuditEvent {
	type identity struct {
		timeUnixNanos           int64
		node, operation, detail string
	}
	indexes := make(map[identity]int, len(events))
	distinct := events[:0]
	for _, event := range events {
		key := identity{event.TimeUnixNanos, event.Node, event.Operation, event.Detail}
		if index, isFound := indexes[key]; !isFound {
			indexes[key] = len(distinct)
			distinct = append(distinct, event)
		} else if distinct[index].Result == ResultStarted {
			distinct[index] = event
		}
	}
	return distinct
}

// MergePage adds the events and problems of other to page, and keeps the newest PageSize events. Events of one time stay
// together, because a time is what separates two pages.
func MergePage(page, other *weirv1.ListAuditEventsResponse) {
	page.Problems = append(page.Problems, other.Problems...)
	page.Events = removeDuplicates(append(page.Events, other.Events...))
	slices.SortStableFunc(page.Events, func(a, b *weirv1.AuditEvent) int {
		return cmp.Or(cmp.Compare(b.TimeUnixNanos, a.TimeUnixNanos), strings.Compare(a.Node, b.Node))
	})
	page.NextBeforeUnixNanos = max(page.NextBeforeUnixNanos, other.NextBeforeUnixNanos)
	if len(page.Events) > PageSize {
		page.NextBeforeUnixNanos = max(page.NextBeforeUnixNanos, page.Events[PageSize-1].TimeUnixNanos)
	}
	page.Events = slices.DeleteFunc(page.Events, func(event *weirv1.AuditEvent) bool {
		return event.TimeUnixNanos < page.NextBeforeUnixNanos
	})
}
