package promises

// This file plants the defects that the check must report: two in the running system, and the others in the transcript.

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/storetest"
	"github.com/saltmarsh/weir/test/fault"
	"github.com/saltmarsh/weir/test/fault/history"
)

// expectedReports has a part of the failure that each value of -plant must cause.
var expectedReports = map[string]string{"lost-range": readableExpectation, "forgotten-key": string(forgottenKey)}

// listBuildFlags returns, for the defect forgotten-key, an overlay with which a log ignores the keys that are only in key files.
func listBuildFlags(t *testing.T) []string {
	if *plantedDefect != "" {
		require.Contains(t, expectedReports, *plantedDefect)
	}
	sourcePath, err := filepath.Abs("../../../internal/core/sequencer/key_search.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	const statement = "return key, s.IsKeyLive(&key)"
	require.Contains(t, string(source), statement)
	if *plantedDefect != "forgotten-key" {
		return nil
	}
	directory := t.TempDir()
	alteredPath, overlayPath := filepath.Join(directory, "altered.go"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(alteredPath, []byte(strings.Replace(string(source), statement, "return key, false", 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: alteredPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return []string{"-overlay=" + overlayPath}
}

// removeEvictedRange deletes the segment objects that begin at offset 0 of the first log, and the tail objects, which have a second copy.
func (s *scenario) removeEvictedRange() {
	r := s.run
	log := s.logs[0]
	require.Positive(s.t, s.countEvictedOffsets(log))
	objects := storetest.OpenS3(s.t, s.store.endpoint, func(location *objectstore.Location, options *objectstore.Options) {
		parsed, err := objectstore.ParseLocation(s.store.url, s.store.endpoint)
		require.NoError(s.t, err)
		*location = parsed
		options.Credentials = storetest.NewCredentials(s.store.accessKey, s.store.secretKey)
	})
	segmentDirectory := fmt.Sprintf("/segments/%016x/", s.describeLog(log).Id)
	for _, name := range storetest.ListNames(s.t, objects, "backups/", objectstore.MaxPageSize) {
		// docs/storage-format.md has the fields of a segment object's name.
		isFirstSegment := strings.Contains(name, segmentDirectory) && strings.Trim(strings.Split(filepath.Base(name), "_")[3], "0") == ""
		if isFirstSegment || strings.Contains(name, "/tails/") {
			r.CheckError(objects.Delete(r.Context(), name), "delete "+name)
		}
		if isFirstSegment {
			r.Note("object deleted", "%s", name)
		}
	}
	// A restart empties the caches.
	r.CutPower(r.Cluster.Nodes...)
	r.Restart(r.Cluster.Nodes...)
	r.Sleep(fault.CallTimeout / 3)
}

// checkAlteredTranscripts adds one wrong call at a time to a correct transcript.
func checkAlteredTranscripts(t *testing.T, recorded *transcript) {
	log := recorded.logs[0]
	correct := checkCalls(recorded.logs, recorded.calls)
	facts := correct.facts[log.index]
	first, second, third := facts.byOffset[0].observation, facts.byOffset[1].observation, facts.byOffset[2].observation
	findAppend := func(isSuitable func(appendCall) bool) appendCall {
		index := slices.IndexFunc(recorded.appends, func(attempt appendCall) bool { return attempt.failure == nil && isSuitable(attempt) })
		require.GreaterOrEqual(t, index, 0)
		return recorded.appends[index]
	}
	keyed := findAppend(func(attempt appendCall) bool { return attempt.batch.key != "" })
	conditional := findAppend(func(attempt appendCall) bool { return attempt.batch.expectedOffset != nil })
	// late is a call after all others.
	late := call{log: log, startTime: time.Hour, endTime: time.Hour}
	withFailure := func(code weirv1.ErrorCode) call {
		failed := late
		failed.failure = weirv1.Errorf(code, "planted")
		return failed
	}
	addRead := func(read readCall) func(*calls) {
		return func(altered *calls) { altered.reads = append(slices.Clip(altered.reads), read) }
	}
	addAppend := func(attempt appendCall) func(*calls) {
		return func(altered *calls) { altered.appends = append(slices.Clip(altered.appends), attempt) }
	}
	readFirst := func(record observation) func(*calls) {
		return addRead(readCall{call: late, kind: pageRead, records: []observation{record}})
	}
	const unusedOffset = math.MaxUint64 / 2
	for _, defect := range []struct {
		name         string
		expectedKind history.Kind
		alter        func(*calls)
	}{
		{"altered value", history.Corrupted, readFirst(observation{id: history.InvalidID})},
		{"another record at an offset", reusedOffset, readFirst(observation{id: second.id})},
		{"changed timestamp", wrongTimestamp, readFirst(observation{id: first.id, eventMillis: first.eventMillis + 1})},
		{"omitted record", skippedRecord, addRead(readCall{call: late, kind: tailRead, records: []observation{first, third}})},
		{"empty page", skippedRecord, addRead(readCall{call: late, kind: pageRead, endOffset: 3})},
		{"late seek", wrongSeek, addRead(readCall{call: late, kind: seekRead, seekTime: first.timestampNanos, records: []observation{second}})},
		{"late Kafka seek", wrongSeek, addRead(readCall{call: late, kind: kafkaSeekRead, seekTime: first.eventMillis, endOffset: 1})},
		{"empty lookup", wrongLookup, addRead(readCall{call: late, kind: lookupRead, from: 1, key: computeRecordKey(first.id)})},
		{"removal without retention", earlyRemoval, addRead(readCall{call: late, kind: endRead, firstOffset: 1})},
		{"absent log", falseError, addRead(readCall{call: withFailure(weirv1.ErrorCode_ERROR_CODE_NOT_FOUND)})},
		{"refused offset", falseError, addRead(readCall{call: withFailure(weirv1.ErrorCode_ERROR_CODE_OFFSET_OUT_OF_RANGE), from: 1})},
		{"key stored again", forgottenKey, addAppend(appendCall{call: keyed.call, batch: keyed.batch, offset: unusedOffset})},
		{"ignored condition", brokenCondition, addAppend(appendCall{call: conditional.call, batch: conditional.batch, offset: unusedOffset})},
		{"offset of the lost cluster", reusedOffset, readFirst(observation{offset: recorded.restore.nextOffsets[log.index] + 1<<32, id: first.id})},
		{"split batch", splitBatch, func(altered *calls) {
			split := findAppend(func(attempt appendCall) bool { return attempt.log == log && len(attempt.batch.records) > 1 })
			records := []observation{{offset: unusedOffset, id: split.batch.firstID}, {offset: unusedOffset + 1, id: split.batch.firstID}}
			addRead(readCall{call: late, records: records})(altered)
		}},
		{"rewound group", wrongGroup, func(altered *calls) {
			commit := groupCall{call: late, offset: 1}
			commit.endTime--
			altered.groupCalls = append(slices.Clip(altered.groupCalls), commit, groupCall{call: late, isFetch: true})
		}},
		{"deleted log answers", servedDeleted, func(altered *calls) {
			altered.absences = []absence{{deletion: call{log: keyed.log}, creation: late}}
		}},
		{"uploaded records are not restored", lostInRestore, func(altered *calls) {
			altered.restore = new(*altered.restore)
			altered.restore.uploadedOffsets = map[uint32]uint64{log.index: unusedOffset}
		}},
	} {
		altered := recorded.calls
		defect.alter(&altered)
		require.Contains(t, checkCalls(recorded.logs, altered).Counts, defect.expectedKind, defect.name)
	}
}
