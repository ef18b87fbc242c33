// Package query describes the searches of a log's stored records, so that whichever replica or object has a range can answer
// for it. A source may have only part of the offsets that a Query selects. Its Answer says which, and Resolve continues with
// the rest.
package query

import (
	"errors"
	"fmt"

	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/record"
)

// ErrNoProgress means that an answer covers none of the offsets of its query.
var ErrNoProgress = errors.New("the source has none of the selected offsets")

// Kind selects a search.
type Kind uint8

// LookupKey searches from Query.Until backward, and the others from Query.From forward.
const (
	// Read returns consecutive Records.
	Read Kind = iota + 1
	// SeekTime finds the Offset of the first record whose timestamp is at least Time, in Unix nanoseconds.
	SeekTime
	// SeekEventTime returns the first record whose record.Stored.EventTime is at least Time, in Unix milliseconds.
	SeekEventTime
	// LookupKey returns the Records that have Key, newest first.
	LookupKey
	// FindBoundary finds the Last boundary that Trim need not keep, and the Next one.
	FindBoundary
)

// Query is a search among the offsets in [From, Until).
type Query struct {
	Kind        Kind
	From, Until uint64
	// A result of Read or LookupKey has at most MaxRecords records and MaxBytes, except that the first record is always returned.
	MaxRecords, MaxBytes int
	Time                 int64
	Key                  []byte
	Trim                 sequencer.TrimSearch
}

// Answer is the result of a Query, or of a part of it.
type Answer struct {
	// Unless IsFinal, the search has covered the offsets before Offset, or for LookupKey those from Offset on.
	IsFinal    bool
	Offset     uint64
	Records    []record.Stored
	Last, Next sequencer.Boundary
}

// Resolve calls run for q and then for what remains of it, until it has the whole answer. That is not IsFinal if the search has
// covered all offsets of q without filling its result.
func Resolve(q Query, run func(Query) (Answer, error)) (Answer, error) {
	var total Answer
	for q.From < q.Until && !total.IsFinal {
		answer, err := run(q)
		if err == nil {
			err = q.CheckProgress(answer)
		}
		if err != nil {
			return Answer{}, err
		}
		total.IsFinal, total.Offset, total.Next = answer.IsFinal, answer.Offset, answer.Next
		if answer.Last != (sequencer.Boundary{}) {
			total.Last = answer.Last
		}
		if q.Kind != LookupKey {
			q.From, total.Records = answer.Offset, answer.Records
			continue
		}
		q.Until = answer.Offset
		for _, stored := range answer.Records {
			q.MaxRecords--
			q.MaxBytes -= stored.EncodedSize()
			if q.MaxBytes >= 0 || len(total.Records) == 0 {
				total.Records = append(total.Records, stored)
			}
		}
		total.IsFinal = total.IsFinal || (len(total.Records) > 0 && (q.MaxRecords <= 0 || q.MaxBytes <= 0))
	}
	return total, nil
}

// CheckProgress returns ErrNoProgress unless answer is final or covers an offset of q.
func (q Query) CheckProgress(answer Answer) error {
	if answer.IsFinal || (q.Kind == LookupKey && answer.Offset < q.Until) || (q.Kind != LookupKey && answer.Offset > q.From) {
		return nil
	}
	return fmt.Errorf("%w: from=%d until=%d", ErrNoProgress, q.From, q.Until)
}

// GetStartOffset returns the offset at which the search begins.
func (q Query) GetStartOffset() uint64 {
	if q.Kind == LookupKey {
		return q.Until - 1
	}
	return q.From
}
