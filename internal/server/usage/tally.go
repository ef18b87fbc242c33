// Package usage ranks logs by their size and consumers by their lag.
//
// Each node tallies the logs that it leads, and sends only its first rows. The first logs and cursors of the cluster are
// among those, and so are the first consumers, because they rank by a maximum. Only a consumer's sum needs a second round.
//
// The package does no I/O, and its types are not safe for concurrent use.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// Tally accumulates a weirv1.GetUsageResponse. Its memory grows only with the number of consumers.
type Tally struct {
	limit     int
	totals    weirv1.GetUsageResponse
	logs      ranking[weirv1.LogUsage]
	cursors   ranking[weirv1.CursorLag]
	consumers map[string]*weirv1.ConsumerLag
}

// NewTally returns a tally whose result has up to limit rows in each list. limit must be positive.
func NewTally(limit int) *Tally {
	return &Tally{
		limit: limit, consumers: map[string]*weirv1.ConsumerLag{},
		logs:    ranking[weirv1.LogUsage]{limit: limit, compare: compareLogs},
		cursors: ranking[weirv1.CursorLag]{limit: limit, compare: compareCursors},
	}
}

func compareLogs(a, b *weirv1.LogUsage) int {
	return cmp.Or(cmp.Compare(b.SizeBytes, a.SizeBytes), strings.Compare(a.Name, b.Name))
}

func compareCursors(a, b *weirv1.CursorLag) int {
	return cmp.Or(cmp.Compare(b.LagRecords, a.LagRecords), strings.Compare(a.Name, b.Name), strings.Compare(a.Log, b.Log))
}

func compareConsumers(a, b *weirv1.ConsumerLag) int {
	return cmp.Or(cmp.Compare(b.MaxLagRecords, a.MaxLagRecords), strings.Compare(a.Name, b.Name))
}

// AddLog counts one log, and takes ownership of it.
func (t *Tally) AddLog(log *weirv1.LogUsage) {
	t.totals.LogCount++
	t.totals.SizeBytes += log.SizeBytes
	t.logs.add(log)
}

// AddCursor counts one cursor, and takes ownership of it.
func (t *Tally) AddCursor(cursor *weirv1.CursorLag) {
	t.totals.CursorCount++
	t.totals.LagRecords += cursor.LagRecords
	t.cursors.add(cursor)
	t.addConsumer(&weirv1.ConsumerLag{
		Name: cursor.Name, LogCount: 1, LagRecords: cursor.LagRecords, MaxLagRecords: cursor.LagRecords, MaxLagLog: cursor.Log,
	})
}

func (t *Tally) addConsumer(part *weirv1.ConsumerLag) {
	consumer := t.consumers[part.Name]
	if consumer == nil {
		t.consumers[part.Name] = part
		return
	}
	consumer.LogCount += part.LogCount
	consumer.LagRecords += part.LagRecords
	if cmp.Or(cmp.Compare(consumer.MaxLagRecords, part.MaxLagRecords), strings.Compare(part.MaxLagLog, consumer.MaxLagLog)) < 0 {
		consumer.MaxLagRecords, consumer.MaxLagLog = part.MaxLagRecords, part.MaxLagLog
	}
}

// Merge adds the result of a tally of other logs, and takes ownership of it.
func (t *Tally) Merge(part *weirv1.GetUsageResponse) {
	t.totals.LogCount += part.LogCount
	t.totals.SizeBytes += part.SizeBytes
	t.totals.CursorCount += part.CursorCount
	t.totals.LagRecords += part.LagRecords
	for _, log := range part.Logs {
		t.logs.add(log)
	}
	for _, cursor := range part.Cursors {
		t.cursors.add(cursor)
	}
	for _, consumer := range part.Consumers {
		t.addConsumer(consumer)
	}
}

// BuildResult returns the totals and the first rows. The tally must not be used afterwards.
func (t *Tally) BuildResult() *weirv1.GetUsageResponse {
	consumers := slices.SortedFunc(maps.Values(t.consumers), compareConsumers)
	return &weirv1.GetUsageResponse{
		Logs: t.logs.selectFirst(), Cursors: t.cursors.selectFirst(), Consumers: slices.Clone(consumers[:min(len(consumers), t.limit)]),
		LogCount: t.totals.LogCount, SizeBytes: t.totals.SizeBytes, CursorCount: t.totals.CursorCount, LagRecords: t.totals.LagRecords,
	}
}

// ranking keeps the first limit rows in the order of compare, in at most twice their memory.
type ranking[Row any] struct {
	limit   int
	compare func(a, b *Row) int
	rows    []*Row
	// last is nil until limit rows are known. No row after it is among the first.
	last *Row
}

func (r *ranking[Row]) add(row *Row) {
	if r.last != nil && r.compare(row, r.last) > 0 {
		return
	}
	r.rows = append(r.rows, row)
	if len(r.rows) >= 2*r.limit {
		r.last = r.selectFirst()[r.limit-1]
	}
}

func (r *ranking[Row]) selectFirst() []*Row {
	slices.SortFunc(r.rows, r.compare)
	r.rows = r.rows[:min(len(r.rows), r.limit)]
	return r.rows
}
