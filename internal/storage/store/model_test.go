package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/record"
	"github.com/saltmarsh/weir/internal/record/recordtest"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	testPath         = "/store"
	testKeyCount     = 7
	testSegmentBytes = 4096
)

var testName = Name{Log: 2}

// model is a random stream together with the answers that a store must give for it.
type model struct {
	stream []byte
	// positions[i] is the start of append i, which may have a header before its records and a seal after them. The last
	// one is the end of the stream.
	positions   []Position
	records     []record.Stored
	annotations [][]byte
	// boundaries has the end of each frame of version 2.
	boundaries []Boundary

	// upgradeIndex is the first append with version 2, and segmentBytes the size at which it seals a segment.
	upgradeIndex int
	segmentBytes uint64
	// segment is valid while isSegmentOpen is true.
	segment       SegmentID
	isSegmentOpen bool
	progress      Progress
}

func getTestKey(number int) []byte { return fmt.Appendf(nil, "key-%d", number) }

// newModel returns a stream that changes to version 2 after 0, 25 or 50 appends, depending on seed.
func newModel(seed uint64, frameCount int) *model {
	return newUpgradedModel(seed, frameCount, int(seed%3)*25, testSegmentBytes)
}

func newVersion1Model(seed uint64, frameCount int) *model {
	return newUpgradedModel(seed, frameCount, math.MaxInt, 0)
}

// newUnsealedModel returns one segment of version 2.
func newUnsealedModel(seed uint64, frameCount int) *model {
	return newUpgradedModel(seed, frameCount, 0, math.MaxUint64)
}

func newUpgradedModel(seed uint64, frameCount, upgradeIndex int, segmentBytes uint64) *model {
	m := &model{positions: []Position{{}}, upgradeIndex: upgradeIndex, segmentBytes: segmentBytes}
	m.extend(seed, frameCount)
	return m
}

// addBatch adds the frames of one append. nonce is that of a segment that it begins.
func (m *model) addBatch(batch Batch, nonce uint64) {
	end := m.getEnd()
	addFrame := func(stream []byte, frameEnd Position) {
		m.stream, end = stream, frameEnd
		m.boundaries = append(m.boundaries, Boundary{end, m.progress})
	}
	defer func() { m.positions = append(m.positions, end) }()
	if len(m.positions) <= m.upgradeIndex {
		m.stream, end = AppendFrame(m.stream, end, batch)
		return
	}
	m.progress.LogTime = 2 * batch.Timestamp
	if !m.isSegmentOpen {
		m.segment = SegmentID{Log: testName.Log, Nonce: nonce, Start: end}
		addFrame(AppendHeaderFrame(m.stream, m.segment, m.progress))
	}
	m.progress.TotalBytes += uint64(len(batch.Records))
	addFrame(AppendRecordsFrame(m.stream, end, batch, m.progress))
	m.isSegmentOpen = end.Byte-m.segment.Start.Byte < m.segmentBytes
	if !m.isSegmentOpen {
		addFrame(AppendSealFrame(m.stream, end, Seal{Segment: m.segment, SequencerState: []byte("state")}, m.progress))
	}
}

// extend compresses some batches of version 2 if seed is even.
func (m *model) extend(seed uint64, frameCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range frameCount {
		start := m.getEnd()
		batch := Batch{Timestamp: start.Timestamp + random.Int64N(3), RecordCount: 1 + random.Uint32N(3)}
		for i := range uint64(batch.RecordCount) {
			r := record.Record{Value: bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(100))}
			if random.IntN(4) > 0 {
				r.Key = getTestKey(random.IntN(testKeyCount))
			}
			if len(m.positions) > m.upgradeIndex && r.Value[0]%2 == 0 {
				r.HasProducerTime, r.ProducerTime = true, int64(start.Offset)+int64(r.Value[0])-100
			}
			batch.Records = record.Append(batch.Records, r)
			m.records = append(m.records, record.Stored{
				Record: r, Offset: start.Offset + i, Timestamp: batch.Timestamp,
			})
		}
		if random.IntN(2) == 0 {
			batch.Annotation = binary.LittleEndian.AppendUint64(nil, start.Offset)
			m.annotations = append(m.annotations, batch.Annotation)
		}
		if len(m.positions) > m.upgradeIndex && seed%2 == 0 && batch.Timestamp%2 == 0 {
			maybeCompress(&batch)
		}
		m.addBatch(batch, seed)
	}
}

// maybeCompress compresses batch unless only some of its records have a producer's timestamp.
func maybeCompress(batch *Batch) {
	records, _ := record.DecodeBatch(batch.Records)
	if !slices.ContainsFunc(records, func(r record.Record) bool { return r.HasProducerTime != records[0].HasProducerTime }) {
		batch.Records, batch.IsCompressed = recordtest.Compress(records), true
	}
}

func (m *model) getEnd() Position { return m.positions[len(m.positions)-1] }

// getChunk returns the frames in [low, high).
func (m *model) getChunk(low, high int) Chunk {
	return Chunk{Start: m.positions[low], Frames: m.stream[m.positions[low].Byte:m.positions[high].Byte]}
}

// writeFrames writes the frames in [low, high), a few at a time.
func (m *model) writeFrames(t testing.TB, s *Store, low, high int) {
	t.Helper()
	for ; low < high; low += 3 {
		end, err := s.Write(m.getChunk(low, min(low+3, high)))
		require.NoError(t, err)
		require.Equal(t, m.positions[min(low+3, high)], end)
	}
}

func (m *model) findKey(key []byte, from, until uint64) (matches []record.Stored) {
	for _, r := range slices.Backward(m.records[from:until]) {
		if bytes.Equal(r.Key, key) {
			matches = append(matches, r)
		}
	}
	return matches
}

// checkReads compares every kind of read within extent with the model. It passes each error to onError, and
// compares only the results of calls that succeed.
func (m *model) checkReads(t testing.TB, s *Store, extent Extent, onError func(error)) {
	t.Helper()
	first := extent.Start.Offset
	limit := extent.End
	check := func(expected, actual any, err error) {
		t.Helper()
		if err != nil {
			onError(err)
		} else {
			require.Equal(t, expected, actual)
		}
	}
	for from := first; from < limit.Offset; from += 5 {
		records, err := s.Read(Query{From: from, Until: math.MaxUint64, MaxRecords: 8, MaxBytes: 1 << 20}, limit)
		if expectedCount := min(8, limit.Offset-from); err == nil && uint64(len(records)) < expectedCount {
			onError(fmt.Errorf("%w: read from %d returned %d records", ErrCorrupt, from, len(records)))
			require.NotEmpty(t, records)
		}
		check(m.records[from:from+uint64(len(records))], records, err)

		var batchRecords []record.Stored
		err = s.VisitBatches(from, limit, make([]byte, 600), func(batch *record.Batch) bool {
			copied, err := batch.CopyRecords(from, math.MaxInt32, math.MaxInt32)
			require.NoError(t, err)
			require.NoError(t, copied.VisitRecords(func(current *record.Stored) bool {
				batchRecords = append(batchRecords, *current)
				return true
			}))
			return true
		})
		// The reader of batches falls back to Read, so it need not pass damage before its first record.
		if !errors.Is(err, ErrCorrupt) {
			check(m.records[from:from+uint64(max(len(batchRecords), 1))], batchRecords, err)
		}

		timestamp := m.records[from].Timestamp
		position, err := s.SeekTime(timestamp, 0, limit)
		expected := first + uint64(slices.IndexFunc(m.records[first:], func(r record.Stored) bool { return r.Timestamp >= timestamp }))
		if err == nil && expected < position.Offset && position.Offset <= s.Extent().Start.Offset {
			err = ErrTrimmed
		}
		check(expected, position.Offset, err)

		eventTime := m.records[(3*from)%limit.Offset].EventTime()
		for expected = from; expected < limit.Offset && m.records[expected].EventTime() < eventTime; {
			expected++
		}
		offset, err := s.FindEventTime(eventTime, from, limit)
		check(expected, offset, err)
	}
	for number := range testKeyCount + 1 {
		until := limit.Offset - (limit.Offset-first)*uint64(number%3)/3
		records, err := s.LookupKey(getTestKey(number), Query{
			From: first, Until: until, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt,
		}, limit)
		check(m.findKey(getTestKey(number), first, until), records, err)
	}

	var expected, actual [][]byte
	for _, annotation := range slices.Backward(m.annotations) {
		if offset := binary.LittleEndian.Uint64(annotation); offset >= first && offset < limit.Offset {
			expected = append(expected, annotation)
		}
	}
	err := s.ScanAnnotations(first, limit, func(annotation []byte) bool {
		actual = append(actual, annotation)
		return true
	})
	check(expected, actual, err)

	for from := extent.Start; from.Byte < limit.Byte; {
		chunk, err := s.Export(from, limit, make([]byte, 0, 500))
		if err == nil && chunk.Start != from {
			err = ErrTrimmed
		}
		check(m.stream[from.Byte:from.Byte+uint64(len(chunk.Frames))], chunk.Frames, err)
		if err != nil {
			break
		}
		from, err = chunk.Verify()
		require.NoError(t, err)
	}
}

func (m *model) requireReads(t testing.TB, s *Store, extent Extent) {
	t.Helper()
	m.checkReads(t, s, extent, func(err error) { require.NoError(t, err) })
}

// openStore uses tiny segments and blocks, and so few handles that they are evicted all the time.
func openStore(t testing.TB, fs vfs.FS, extent Extent) (*Directory, *Store) {
	t.Helper()
	directory, err := OpenDirectory(Options{
		FS: fs, Path: testPath, SegmentBytes: testSegmentBytes, BlockBytes: 100, MaxOpenFiles: 2, BufferBytes: 1 << 20,
	})
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	s, err := directory.Open(testName, extent)
	require.NoError(t, err)
	return directory, s
}

func syncFrames(s *Store) error {
	batch := s.directory.NewSyncBatch()
	return errors.Join(batch.Add(s), batch.Sync())
}

func syncStore(t testing.TB, s *Store) {
	t.Helper()
	require.NoError(t, syncFrames(s))
	require.NoError(t, s.directory.Sync())
}

// listFiles leaves out the spare files.
func listFiles(t testing.TB, fs vfs.FS) []string {
	t.Helper()
	names, err := fs.List(testPath)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, spareSuffix) })
}

// endSegment closes the active segment without a seal.
func endSegment(s *Store) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.beginSegment()
}
