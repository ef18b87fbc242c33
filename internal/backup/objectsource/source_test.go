package objectsource

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/backup/bucket"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/record/recordtest"
	"github.com/saltmarsh/weir/internal/storage/objectstore"
	"github.com/saltmarsh/weir/internal/storage/objectstore/envelope"
	"github.com/saltmarsh/weir/internal/storage/query"
	"github.com/saltmarsh/weir/internal/storage/store"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	testLog = ids.LogID(7)
	// The stream begins shortly before the end of a group, and has objects of several blocks.
	firstByte, firstOffset      = 3<<34 - 5<<20, 1000
	frameCount, framesPerObject = 240, 40
	keyCount                    = 300
)

// history is an uploaded stream with a gap in its offsets, compressed frames, and objects that overlap.
type history struct {
	*Source
	objects  objectstore.Store
	location Location
	frames   []byte
	// positions has the start of each frame, and the end of the last.
	positions []store.Position
	records   []record.Stored
}

func createHistory(t *testing.T) *history {
	location, err := objectstore.ParseLocation("file:///objects", "")
	require.NoError(t, err)
	objects, err := objectstore.Open(location, objectstore.Options{Access: objectstore.Create, FileSystem: vfs.NewMemFS()})
	require.NoError(t, err)
	h := &history{objects: objects, positions: []store.Position{{Byte: firstByte, Offset: firstOffset, Hash: 1}}}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range frameCount {
		h.addFrame(random, index)
	}
	end := h.positions[frameCount]
	h.location = Location{
		Bucket: bucket.New(objects, envelope.Options{AllowsPlaintext: true}, "cluster"), Log: testLog,
		EndByte: end.Byte, EndOffset: end.Offset, FirstOffset: firstOffset,
	}
	for low := 0; low < frameCount; low += framesPerObject {
		h.putSegment(t, low, low+framesPerObject)
	}
	h.putSegment(t, 30, 50)
	h.Source = New(8<<20, func(context.Context, ids.LogID) ([]Location, error) { return []Location{h.location}, nil })
	t.Cleanup(h.Close)
	return h
}

func (h *history) addFrame(random *rand.Rand, index int) {
	start := h.positions[index]
	batch := store.Batch{Timestamp: int64(index/2+1) * 1e9, Offset: start.Offset, RecordCount: 3, IsCompressed: index%7 == 0}
	if index == 100 {
		batch.Offset += 1 << 40
	}
	var records []record.Record
	for range batch.RecordCount {
		added := record.Record{
			Key: fmt.Append(nil, "key-", random.IntN(keyCount)), Value: bytes.Repeat([]byte{byte(index)}, random.IntN(40_000)+1),
			HasProducerTime: true, ProducerTime: int64(index*10 + random.IntN(300)),
		}
		h.records = append(h.records, record.Stored{Record: added, Offset: batch.Offset + uint64(len(records)), Timestamp: batch.Timestamp})
		records = append(records, added)
	}
	batch.Records = record.AppendBatch(nil, records)
	if batch.IsCompressed {
		batch.Records = recordtest.Compress(records)
	}
	var end store.Position
	h.frames, end = store.AppendRecordsFrame(h.frames, start, batch, store.Progress{LogTime: int64(index + 1), TotalBytes: uint64(index + 1)})
	h.positions = append(h.positions, end)
}

func (h *history) putSegment(t *testing.T, low, high int) {
	start, end := h.positions[low], h.positions[high]
	var builder bucket.Builder
	builder.AddFrames(testLog, bucket.History{}, time.Now(), store.Chunk{Start: start, End: end, Frames: h.frames[start.Byte-firstByte : end.Byte-firstByte]})
	require.NoError(t, h.location.Bucket.PutSegment(t.Context(), &builder, rand.Uint32()))
}

func (h *history) resolve(t *testing.T, q query.Query) (query.Answer, error) {
	q.From, q.Until = max(q.From, firstOffset), h.location.EndOffset
	return query.Resolve(q, func(part query.Query) (query.Answer, error) { return h.RunQuery(t.Context(), testLog, part) })
}

func listOffsets(records []record.Stored) (offsets []uint64) {
	for _, stored := range records {
		offsets = append(offsets, stored.Offset)
	}
	return offsets
}

// requireQueries compares each kind of query with a search of the records of the first frameCount frames.
func (h *history) requireQueries(t *testing.T, frameCount int) {
	records := h.records[:3*frameCount]
	for index := 0; index < len(records); {
		answer, err := h.resolve(t, query.Query{Kind: query.Read, From: records[max(index, 1)-1].Offset + uint64(min(index, 1)), MaxRecords: 70, MaxBytes: 1500 << 10})
		require.NoError(t, err)
		require.NotEmpty(t, answer.Records)
		for _, stored := range answer.Records {
			require.Equal(t, record.Append(nil, records[index].Record), record.Append(nil, stored.Record))
			require.Equal(t, records[index].Offset, stored.Offset)
			index++
		}
	}
	for number := 0; number < keyCount; number += 23 {
		key := fmt.Append(nil, "key-", number)
		expected := listOffsets(slices.DeleteFunc(slices.Clone(records), func(r record.Stored) bool { return !bytes.Equal(r.Key, key) }))
		slices.Reverse(expected)
		answer, err := h.resolve(t, query.Query{Kind: query.LookupKey, Key: key, MaxRecords: 3, MaxBytes: math.MaxInt32})
		require.NoError(t, err)
		require.Equal(t, expected[:min(len(expected), 3)], listOffsets(answer.Records))
	}
	for index := 0; index <= frameCount+20; index += 5 {
		timestamp, eventTime := int64(index/2+1)*1e9, int64(index*12)
		for kind, isMatch := range map[query.Kind]func(record.Stored) bool{
			query.SeekTime:      func(r record.Stored) bool { return r.Timestamp >= timestamp },
			query.SeekEventTime: func(r record.Stored) bool { return r.EventTime() >= eventTime },
		} {
			answer, err := h.resolve(t, query.Query{Kind: kind, Time: map[query.Kind]int64{query.SeekTime: timestamp, query.SeekEventTime: eventTime}[kind]})
			require.NoError(t, err)
			first := slices.IndexFunc(records, isMatch)
			require.Equal(t, first >= 0, answer.IsFinal, "kind=%d index=%d", kind, index)
			if first >= 0 {
				// A seek by time may give the start of the gap before its record.
				next := slices.IndexFunc(records, func(r record.Stored) bool { return r.Offset >= answer.Offset })
				require.Equal(t, first, next, "kind=%d index=%d", kind, index)
			}
		}
		// The frames up to index are beyond the size.
		trim := sequencer.TrimSearchFields{Retention: sequencer.Retention{MaxBytes: 1000}, MaxOffset: math.MaxUint64, TotalBytes: uint64(1000 + index)}
		answer, err := h.resolve(t, query.Query{Kind: query.FindBoundary, Trim: trim.Search()})
		require.NoError(t, err)
		require.EqualValues(t, min(index, frameCount), answer.Last.TotalBytes)
		require.Equal(t, index < frameCount, answer.IsFinal && answer.Next.TotalBytes > answer.Last.TotalBytes, "index=%d", index)
	}
}

func TestQueriesEqualASearchOfTheRecords(t *testing.T) {
	createHistory(t).requireQueries(t, frameCount)
}

// Beyond its end, a former history has records that the log has lost.
func TestQueriesEndWithTheLocation(t *testing.T) {
	const endIndex = 185
	h := createHistory(t)
	h.location.EndByte, h.location.EndOffset = h.positions[endIndex].Byte, h.positions[endIndex].Offset
	h.requireQueries(t, endIndex)
}

func TestLostObjectFailsEveryQueryThatNeedsIt(t *testing.T) {
	h := createHistory(t)
	lost, locations := h.positions[3*framesPerObject], []Location{h.location}
	require.NoError(t, h.location.Bucket.VisitSegments(t.Context(), testLog, func(r bucket.Range) bool {
		return r.Start.Byte != lost.Byte || h.location.Bucket.Delete(t.Context(), r.Object) != nil
	}))
	stored := h.records[3*(3*framesPerObject+20)]
	for _, q := range []query.Query{
		{Kind: query.Read, From: stored.Offset, MaxRecords: 1, MaxBytes: 1},
		{Kind: query.SeekTime, Time: stored.Timestamp},
		{Kind: query.SeekEventTime, Time: math.MaxInt64},
		{Kind: query.LookupKey, Key: []byte("absent"), MaxRecords: 1, MaxBytes: 1},
	} {
		_, err := h.resolve(t, q)
		require.ErrorIs(t, err, bucket.ErrGap, "kind=%d", q.Kind)
	}
	for expiredCount, expectedCount := range map[uint64]uint64{100: 100, 130: 120, 170: 170} {
		trim := sequencer.TrimSearchFields{Retention: sequencer.Retention{MaxBytes: 1000}, MaxOffset: math.MaxUint64, TotalBytes: 1000 + expiredCount}
		answer, err := h.resolve(t, query.Query{Kind: query.FindBoundary, Trim: trim.Search()})
		require.NoError(t, err)
		require.Equal(t, expectedCount, answer.Last.TotalBytes, "retention passes the loss")
	}
	whole := store.Extent{Start: h.positions[0], End: h.positions[frameCount]}
	reached, err := h.CheckFrames(t.Context(), locations, whole)
	require.ErrorIs(t, err, bucket.ErrGap)
	require.Equal(t, lost, reached)
	require.ErrorIs(t, h.CheckListing(t.Context(), locations, whole), bucket.ErrGap)

	h.putSegment(t, 3*framesPerObject, 4*framesPerObject)
	require.NoError(t, h.CheckListing(t.Context(), locations, whole))
	whole.End.Hash++
	require.ErrorIs(t, h.CheckListing(t.Context(), locations, whole), store.ErrDiverged)
}

func TestAbsentKeyReadsNoFrames(t *testing.T) {
	h := createHistory(t)
	h.location.Bucket = bucket.New(h.objects, envelope.Options{AllowsPlaintext: true}, "cluster")
	before := h.objects.Counts()
	_, err := h.resolve(t, query.Query{Kind: query.LookupKey, Key: []byte("absent"), MaxRecords: 1, MaxBytes: 1})
	require.NoError(t, err)
	require.LessOrEqual(t, h.objects.Counts().GetRequests-before.GetRequests, int64(2*(frameCount/framesPerObject+1)))
}

func TestOnlySequentialReadersShareTheReadAhead(t *testing.T) {
	const limitBytes, readBytes = 100, 10
	var table readerTable
	read := func(log ids.LogID, number uint64) []uint64 {
		blocks := store.Extent{Start: store.Position{Byte: number * readBytes}, End: store.Position{Byte: (number + 1) * readBytes}}
		low, high := table.advanceReader(log, blocks, limitBytes)
		return []uint64{low, high}
	}
	require.Equal(t, [][]uint64{{10, 10}, {20, 60}, {60, 60}, {60, 110}}, [][]uint64{read(1, 0), read(1, 1), read(1, 1), read(1, 2)})
	require.Equal(t, [][]uint64{{10, 10}, {20, 60}, {60, 80}, {110, 110}}, [][]uint64{read(2, 0), read(2, 1), read(2, 2), read(1, 3)})
}
