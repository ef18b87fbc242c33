package history

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// fixture is a correct history of log 0, which each test then damages in one way. Append i runs from 10i to
// 10i+5. Appends 0 to 2 are acknowledged at offsets 0 to 2, append 3 timed out, and append 4 got busy.
type fixture struct {
	history  History
	appends  []*Append
	values   [][]byte
	ids      []ID
	contents Contents
}

func newFixture(isOrdered bool) *fixture {
	f := &fixture{}
	writer := f.history.AddWriter(100, isOrdered)
	for index, outcome := range []Outcome{Acknowledged, Acknowledged, Acknowledged, TimedOut, Busy} {
		value := make([]byte, 100)
		startTime := time.Duration(10 * index)
		operation := writer.AddAppend(0, startTime, startTime, value)
		operation.Outcome = outcome
		operation.Offset = uint64(index)
		operation.EndTime = startTime + 5
		f.appends, f.values, f.ids = append(f.appends,
			operation), append(f.values, value), append(f.ids, f.history.IdentifyValue(value))
	}
	f.contents.IDs = slices.Clone(f.ids[:3])
	return f
}

func (f *fixture) storeAppend(index int) { f.contents.IDs = append(f.contents.IDs, f.ids[index]) }

func (f *fixture) addRead(startTime time.Duration, endOffset uint64, records ...Observation) {
	f.history.AddRead(Read{StartTime: startTime, EndTime: startTime + 1, EndOffset: endOffset, Records: records})
}

// addCursorCalls adds one call for each offset, of the kind at the same index.
func (f *fixture) addCursorCalls(kinds []CursorCallKind, offsets ...uint64) {
	for index, offset := range offsets {
		f.history.AddCursorCall(0, CursorCall{Kind: kinds[index], Offset: offset})
	}
}

// recoverLog removes append 2 by a forced recovery that reports keptCount records, and archives one append.
func (f *fixture) recoverLog(keptCount, archivedIndex int) {
	recovery := &Recovery{KeptIDs: f.ids[:keptCount], IsArchived: map[ID]bool{f.ids[archivedIndex]: true}}
	f.contents = Contents{IDs: f.ids[:2], Period: Period{StartTime: 100}, Recovery: recovery}
}

func (f *fixture) swapFirstAppends() {
	f.contents.IDs[0], f.contents.IDs[1] = f.ids[1], f.ids[0]
	f.appends[0].Offset, f.appends[1].Offset = 1, 0
}

func TestCheck(t *testing.T) {
	for _, test := range []struct {
		name        string
		isUnordered bool
		modify      func(f *fixture)
		expected    []Kind
	}{
		{name: "correct history", modify: func(f *fixture) { f.addRead(16, 2, Observation{1, f.ids[1]}) }},
		{name: "append that timed out is stored", modify: func(f *fixture) { f.storeAppend(3) }},
		{name: "reads that overlap an append", modify: func(f *fixture) { f.addRead(21, 2); f.addRead(23, 3) }},
		{
			name:   "retention removed a prefix",
			modify: func(f *fixture) { f.contents = Contents{FirstOffset: 2, IDs: f.ids[2:3]}; f.addRead(16, 2) },
		},
		{
			name: "concurrent appends of an unordered client", isUnordered: true,
			modify: func(f *fixture) { f.swapFirstAppends(); f.appends[0].EndTime = 12 },
		},

		{name: "lost last record", expected: []Kind{Lost}, modify: func(f *fixture) { f.contents.IDs = f.ids[:2] }},
		{
			name: "lost middle record", expected: []Kind{Lost, Misplaced},
			modify: func(f *fixture) { f.contents.IDs = []ID{f.ids[0], f.ids[2]} },
		},
		{name: "overwritten record", expected: []Kind{Lost}, modify: func(f *fixture) { f.contents.IDs[2] = f.ids[3] }},
		{
			name: "duplicated acknowledged append", expected: []Kind{Duplicated},
			modify: func(f *fixture) { f.storeAppend(2) },
		},
		{
			name: "duplicated append that timed out", expected: []Kind{Duplicated},
			modify: func(f *fixture) { f.storeAppend(3); f.storeAppend(3) },
		},
		{
			name: "wrong offset acknowledged", expected: []Kind{Misplaced},
			modify: func(f *fixture) { f.appends[1].Offset = 2 },
		},
		{
			name: "record in the wrong log", expected: []Kind{Misplaced},
			modify: func(f *fixture) { f.appends[1].Log = 1 },
		},
		{name: "busy append is stored", expected: []Kind{RefusedWrite}, modify: func(f *fixture) { f.storeAppend(4) }},
		{
			name: "call never returned", expected: []Kind{NoOutcome},
			modify: func(f *fixture) { f.appends[3].Outcome = Pending },
		},
		{
			name: "real-time order broken", isUnordered: true, expected: []Kind{Reordered},
			modify: (*fixture).swapFirstAppends,
		},
		{
			name: "submission order broken", expected: []Kind{Reordered},
			modify: func(f *fixture) { f.swapFirstAppends(); f.appends[0].EndTime = 12 },
		},
		{name: "flipped bit", expected: []Kind{Corrupted, Lost}, modify: func(f *fixture) {
			f.values[1][50] ^= 1
			f.contents.IDs[1] = f.history.IdentifyValue(f.values[1])
		}},
		{
			name: "read misses an acknowledged append", expected: []Kind{StaleRead},
			modify: func(f *fixture) { f.addRead(26, 2) },
		},
		{
			name: "read goes back behind an earlier read", expected: []Kind{StaleRead},
			modify: func(f *fixture) { f.storeAppend(3); f.addRead(50, 4); f.addRead(60, 3) },
		},
		{
			name: "read of a record that was never committed", expected: []Kind{DirtyRead},
			modify: func(f *fixture) { f.addRead(50, 4) },
		},
		{
			name: "read before the append was sent", expected: []Kind{DirtyRead},
			modify: func(f *fixture) { f.addRead(16, 3) },
		},
		{
			name: "read of a different record", expected: []Kind{DirtyRead},
			modify: func(f *fixture) { f.addRead(50, 3, Observation{2, f.ids[3]}) },
		},

		{name: "tail behind the end", modify: func(f *fixture) {
			f.history.AddRead(Read{StartTime: 26, EndTime: 27, EndOffset: 2, IsTail: true})
		}},
		{name: "tail of an uncommitted record", expected: []Kind{DirtyRead}, modify: func(f *fixture) {
			f.history.AddRead(Read{EndTime: 50, EndOffset: 4, IsTail: true})
		}},
		{name: "operations after the period", modify: func(f *fixture) {
			f.contents = Contents{IDs: f.ids[:2], Period: Period{EndTime: 22}}
			f.addRead(30, 0)
		}},
		{name: "operations before the period", modify: func(f *fixture) {
			f.contents = Contents{IDs: f.ids[1:3], Period: Period{StartTime: 12}}
			f.appends[2].Offset = 1
		}},
		{name: "lost within the period", expected: []Kind{Lost}, modify: func(f *fixture) {
			f.contents = Contents{Period: Period{StartTime: 12, EndTime: 26}}
		}},
		{name: "recovery archives a record", modify: func(f *fixture) { f.recoverLog(2, 2) }},
		{name: "recovery discards a record", expected: []Kind{Lost}, modify: func(f *fixture) { f.recoverLog(2, 1) }},
		{
			name: "recovery keeps less than it reports", expected: []Kind{Lost},
			modify: func(f *fixture) { f.recoverLog(3, 2) },
		},
		{name: "cursor updates that timed out apply in any order", modify: func(f *fixture) {
			f.addCursorCalls([]CursorCallKind{
				CursorSet, CursorMaybeSet, CursorMaybeSet, CursorRead, CursorRead,
			}, 1, 2, 3, 1, 2)
		}},
		{name: "late cursor update overwrites an acknowledged one", expected: []Kind{WrongCursor}, modify: func(f *fixture) {
			f.addCursorCalls([]CursorCallKind{CursorMaybeSet, CursorSet, CursorRead}, 1, 2, 1)
		}},
		{name: "cursor returns to a replaced value", expected: []Kind{WrongCursor}, modify: func(f *fixture) {
			f.addCursorCalls([]CursorCallKind{CursorSet, CursorMaybeSet, CursorRead, CursorRead}, 1, 2, 2, 1)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(!test.isUnordered)
			test.modify(f)
			verdict := f.history.Check(map[uint32]Contents{0: f.contents})
			if actual := slices.Sorted(maps.Keys(verdict.Counts)); !slices.Equal(actual, test.expected) {
				t.Errorf("violations=%v, expected=%v; examples=%q", actual, test.expected, verdict.Examples)
			}
		})
	}
}

func TestEmptyLogMayEndAtItsCreationOffset(t *testing.T) {
	var c checker
	c.checkReads(0, Contents{CreationOffset: 101}, []Read{{StartTime: 1, EndTime: 2, EndOffset: 101}})
	if c.ReadCount != 1 || len(c.Counts) > 0 {
		t.Errorf("verdict=%+v, expected one read and no violation", c.Verdict)
	}
}
