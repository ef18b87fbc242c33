package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// commitSearched commits an append of one record with search.
func (l *testLog) commitSearched(header Header, body string, search KeySearch) Result {
	header.RecordCount = 1
	return l.commit(AttachKeySearch(append(AppendHeader(nil, &header), body...), &search))
}

// searchFiles searches the stored keys below end, as a leader's key files do.
func (l *testLog) searchFiles(hash KeyHash, end uint64) KeySearch {
	search := KeySearch{End: end}
	for _, key := range l.keys {
		if key.Hash == hash && key.Offset >= l.state.KeyFloor() && key.Offset < end {
			search.Match = key
		}
	}
	return search
}

func (l *testLog) fileAllKeys() {
	for range 2 {
		l.commit(EncodeFileKeys(l.state.KeyFileEnd(), l.state.NextOffset()))
	}
}

func TestFiledKeysGiveTheResultsOfKeysInMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		filed, expected := createUpgradedLog(t), createUpgradedLog(t)
		commitToBoth := func(commit func(*testLog)) {
			commit(filed)
			commit(expected)
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				// The hashes differ only in their last byte.
				header := Header{Key: KeyHash{0: 1, 15: rapid.ByteMax(5).Draw(t, "key")}}
				body := fmt.Sprint(rapid.IntRange(0, 1).Draw(t, "body"))
				end := rapid.Uint64Range(filed.state.RecentKeyFloor(), filed.state.NextOffset()).Draw(t, "end")
				require.Equal(t, expected.commitAppend(header, body), filed.commitSearched(header, body, filed.searchFiles(header.Key, end)))
			},
			"file": func(t *rapid.T) {
				end := rapid.Uint64Range(0, filed.state.NextOffset()+1).Draw(t, "end")
				filed.commit(EncodeFileKeys(filed.state.KeyFileEnd(), end))
				expected.commit(EncodeControl(CommandAdvanceTime, 0))
			},
			"wait": func(t *rapid.T) {
				delay := time.Duration(rapid.IntRange(0, 6000).Draw(t, "milliseconds")) * time.Millisecond
				commitToBoth(func(l *testLog) { l.now += delay })
			},
			"change window": func(t *rapid.T) {
				window := time.Duration(rapid.IntRange(1, 40).Draw(t, "seconds")) * time.Second
				commitToBoth(func(l *testLog) { l.setKeyWindow(window) })
			},
			"restart": func(*rapid.T) { filed.restart() },
		})
	})
}

func TestSearchBelowTheFloorIsRejectedAndConsumesNoSequence(t *testing.T) {
	l := createUpgradedLog(t)
	l.requireAppend(Header{Key: HashKey("a")}, "a", OutcomeStored, 0)
	l.requireAppend(Header{Key: HashKey("b")}, "b", OutcomeStored, 1)
	l.fileAllKeys()
	require.Zero(t, l.state.KeyCount())
	header := createNumbered(1, 0, 1)
	header.Key = HashKey("b")
	for _, search := range []KeySearch{{}, {End: 1}} {
		require.Equal(t, OutcomeKeyNotSearched, l.commitSearched(header, "b", search).Outcome)
	}
	require.Equal(t, Result{Outcome: OutcomeDuplicate, Offset: 1}, l.commitSearched(header, "b", l.searchFiles(header.Key, 2)))
}

func TestRecentKeyFloorRisesOnlyToTheEndThatTheLeaderHasChecked(t *testing.T) {
	l := createUpgradedLog(t)
	l.requireAppend(Header{Key: HashKey("a")}, "a", OutcomeStored, 0)
	for range 2 {
		l.commit(EncodeFileKeys(0, 1))
	}
	require.Zero(t, l.state.RecentKeyFloor())
	require.Equal(t, l.keys, l.state.ListKeysToFile())
	require.Zero(t, l.commit(EncodeTrim(1)).Offset)
	l.commit(EncodeFileKeys(1, 1))
	require.EqualValues(t, 1, l.commit(EncodeTrim(1)).Offset)
}

func TestKeyFloorFollowsTheWindowWithFewMarks(t *testing.T) {
	const window, interval = 24 * time.Hour, 5 * time.Minute
	l := createUpgradedLog(t)
	l.setKeyWindow(window)
	for number := range uint64(3 * window / interval) {
		l.now += interval
		l.commitSearched(Header{Key: HashKey(fmt.Sprint(number))}, "a", KeySearch{End: number})
		l.fileAllKeys()
		require.LessOrEqual(t, len(l.state.keyFiles.marks), keyMarksPerWindow+1)
	}
	keptTime := time.Duration(l.state.NextOffset()-l.state.KeyFloor()) * interval
	require.GreaterOrEqual(t, keptTime, window)
	require.LessOrEqual(t, keptTime, window+window/keyMarksPerWindow)
}

func TestQuietLogFilesItsKeysByTheirAge(t *testing.T) {
	l := createUpgradedLog(t)
	l.setKeyWindow(24 * time.Hour)
	for number := range minAgedKeyCount {
		l.commitAppend(Header{Key: HashKey(fmt.Sprint(number))}, "a")
	}
	for !l.state.IsKeyFileDue(0) {
		plan := l.state.PlanMaintenance(Policy{}, l.term, l.now)
		l.now += plan.Delay
		l.commit(plan.EncodePayload())
	}
	require.Equal(t, maxUnfiledKeyAge, l.now)
}

func TestDetachKeySearchRestoresThePayload(t *testing.T) {
	encode := func() []byte { return append(AppendHeader(nil, &Header{RecordCount: 1, Key: HashKey("a")}), "body"...) }
	data := encode()
	AttachKeySearch(data, &KeySearch{End: 2, Match: Key{Hash: HashKey("a"), Offset: 1}})
	DetachKeySearch(data)
	require.Equal(t, encode(), data)
}
