package sequencer

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"
)

// stateVersion is the highest value of an encoded state's first byte. Unsigned varints follow.
const stateVersion = 5

// NeedsClusterVersion5 reports whether the encoded state has a format of ids.ClusterVersion5.
func (s *logState) NeedsClusterVersion5() bool { return s.cursorDeletionCount > 0 }

// getVersion returns at least 4 from the upgrade entry on. Before it, that is the highest payload version of the
// entries that have changed the state.
func (s *logState) getVersion() byte {
	if s.NeedsClusterVersion5() {
		return stateVersion
	}
	if s.isUpgraded {
		return 4
	}
	if s.producers.recordProducers.isVersion3 {
		return 3
	}
	if s.producers.quotaBytes == 0 && s.keyCutoff == (keyCutoff{}) && s.producers.recordProducers.isEmpty() {
		return 1
	}
	return 2
}

func appendVarints(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func appendMark(data []byte, m mark) []byte {
	return appendVarints(data, m.offset, m.bytes, uint64(m.logTime))
}

func (s *logState) encode(data []byte) []byte {
	version := s.getVersion()
	data = append(data, version)
	data = appendVarints(data, s.stampTerm, uint64(s.stamp), uint64(s.logTime), s.firstOffset, s.firstBytes,
		uint64(s.timestamp), uint64(s.lastKeyExpiry), s.producers.evictedIndex)
	data = appendMark(data, s.end)
	data = appendVarints(data, uint64(len(s.marks)))
	for _, m := range s.marks {
		data = appendMark(data, m)
	}
	data = s.producers.encode(data, version)
	data = appendVarints(data, uint64(len(s.cursors)))
	for _, name := range slices.Sorted(maps.Keys(s.cursors)) {
		data = append(appendVarints(data, s.cursors[name].offset, uint64(len(name))), name...)
		if version >= 3 {
			data = appendVarints(data, s.cursors[name].revision)
		}
		if metadata := s.cursors[name].metadata; version >= 4 {
			data = append(appendVarints(data, uint64(len(metadata))), metadata...)
		}
	}
	if version >= 2 {
		data = appendVarints(data, s.producers.quotaBytes,
			s.keyCutoff.firstOffset, s.keyCutoff.pendingOffset, uint64(s.keyCutoff.pendingSeconds))
		data = s.producers.recordProducers.encode(data)
	}
	if version >= 5 {
		data = appendVarints(data, s.cursorDeletionCount)
	}
	if version >= 4 {
		return s.appendUpgradedFields(data)
	}
	if extension := s.keyExtension; extension != (keyExtension{}) {
		data = appendVarints(data, uint64(extension.pauseTime), uint64(extension.delaySeconds), uint64(extension.windowSeconds))
	}
	return data
}

func (s *logState) appendUpgradedFields(data []byte) []byte {
	data = appendVarints(appendSettings(data, s.settings), uint64(s.minKeySeconds),
		s.segment.firstOffset, s.segment.sizeBytes, uint64(s.segment.timestamp),
		uint64(s.legacyKeys.expiredSeconds), uint64(s.legacyKeys.shiftSeconds), uint64(s.legacyKeys.maxSeconds),
		s.history.nonce, s.history.term, s.history.minOffset, uint64(len(s.history.gaps)))
	for _, gap := range s.history.gaps {
		data = appendVarints(data, gap.Start, gap.End)
	}
	data = appendUploads(data, &s.uploads)
	data = s.termEnds.encode(appendUploadedHistory(data, &s.formerUploads))
	future := &s.producers.recordProducers.future
	return s.keyFiles.encode(appendVarints(data, future.minID, future.maxID, future.maxTimestamp, future.salvagedID))
}

func (s *logState) readUpgradedFields(d *stateDecoder) {
	s.isUpgraded, s.settings, s.minKeySeconds = true, d.readSettings(), int64(d.readUint())
	s.segment = segmentState{firstOffset: d.readUint(), sizeBytes: d.readUint(), timestamp: int64(d.readUint())}
	s.legacyKeys = legacyKeyConversion{
		expiredSeconds: uint32(d.readUint()), shiftSeconds: int64(d.readUint()), maxSeconds: int64(d.readUint()),
	}
	s.history = historyState{nonce: d.readUint(), term: d.readUint(), minOffset: d.readUint()}
	for range d.readCount(len(d.data)) {
		s.history.gaps = append(s.history.gaps, Gap{Start: d.readUint(), End: d.readUint()})
	}
	s.uploads = d.readUploads()
	s.formerUploads = d.readUploadedHistory()
	s.termEnds = d.readTermEnds()
	s.producers.recordProducers.future = futureProducers{
		isEnabled: true, minID: d.readUint(), maxID: d.readUint(), maxTimestamp: d.readUint(), salvagedID: d.readUint(),
	}
	s.keyFiles = d.readKeyFiles()
}

func (t *producerTable) encode(data []byte, version byte) []byte {
	data = appendVarints(data, uint64(t.count))
	for p := range t.iterate() {
		data = appendVarints(data, p.id, uint64(p.epoch), p.nextSequence, p.history.lastIndex, uint64(p.lastTime))
		if p.history.lastRun.count == 0 {
			data = appendVarints(data, 0)
			continue
		}
		runs := t.closedRuns[p.id]
		data = appendVarints(data, uint64(len(runs)+1))
		for _, run := range runs {
			data = appendRun(data, run)
			if version >= 2 {
				data = appendVarints(data, uint64(run.expirySeconds))
			}
		}
		data = appendRun(data, copyLastRun(p))
	}
	return data
}

func (t *recordProducerTable) encode(data []byte) []byte {
	data = appendVarints(data, t.evictedID, t.evictedTimestamp, uint64(t.count))
	for p := range t.iterate() {
		data = appendVarints(data, p.id, uint64(p.epoch), p.nextSequence, uint64(p.lastTime), p.history.maxTimestamp)
		data = t.appendBatches(data, &p.history.batches)
		if !t.isVersion3 {
			continue
		}
		terms := t.formerTerms.byProducer[p.id]
		data = appendVarints(data, p.history.term, p.history.minNewTimestamp, uint64(len(terms)))
		for _, term := range terms {
			data = appendVarints(t.appendBatches(data, &term.batches), uint64(term.expirySeconds))
		}
	}
	return data
}

func (t *recordProducerTable) appendBatches(data []byte, batches *batchWindow) []byte {
	for _, batch := range batches {
		data = appendVarints(data, batch.offset, uint64(batch.firstSequence), uint64(batch.lastRecordHash))
		if t.isVersion3 {
			data = appendVarints(data, batch.batchHash, uint64(batch.timestamp))
		}
	}
	return data
}

func appendRun(data []byte, run closedRun) []byte {
	return appendVarints(data,
		run.firstSequence, run.firstOffset, uint64(run.count), uint64(run.stride), uint64(run.outcome))
}

// stateDecoder returns zeros after its first failure.
type stateDecoder struct {
	data   []byte
	failed bool
}

func (d *stateDecoder) readUint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.data = nil
		d.failed = true
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *stateDecoder) readDuration() time.Duration { return time.Duration(d.readUint()) }

// readCount reads a number of items, each of which takes at least one of the remaining bytes.
func (d *stateDecoder) readCount(limit int) int {
	count := d.readUint()
	if count > uint64(min(limit, len(d.data))) {
		d.data = nil
		d.failed = true
		return 0
	}
	return int(count)
}

func (d *stateDecoder) readString(limitBytes int) string {
	sizeBytes := d.readCount(limitBytes)
	text := string(d.data[:sizeBytes])
	d.data = d.data[sizeBytes:]
	return text
}

func (d *stateDecoder) readMark() mark {
	return mark{offset: d.readUint(), bytes: d.readUint(), logTime: d.readDuration()}
}

func (d *stateDecoder) readRun() (run closedRun) {
	run.firstSequence = d.readUint()
	run.firstOffset = d.readUint()
	run.count = uint32(d.readUint())
	run.stride = uint32(d.readUint())
	run.outcome = Outcome(d.readUint())
	d.failed = d.failed || run.count == 0
	return run
}

// readProducer adds a producer to table.
func (d *stateDecoder) readProducer(table *producerTable, version byte) error {
	p := producerState{
		id: d.readUint(), epoch: uint32(d.readUint()), nextSequence: d.readUint(),
		history: appendHistory{lastIndex: d.readUint()}, lastTime: d.readDuration(),
	}
	if table.findSlot(p.id) != 0 {
		return newRepeatedProducerError(p.id)
	}
	runCount := d.readCount(MaxUnacknowledged)
	for range runCount - 1 {
		run := d.readRun()
		if version >= 2 {
			run.expirySeconds = uint32(d.readUint())
		}
		table.addClosedRun(p.id, run)
	}
	if runCount > 0 {
		p.history.lastRun = d.readRun().resultRun
		table.lastRunCount++
	}
	table.add(p)
	return nil
}

func (d *stateDecoder) readBatches(isVersion3 bool) (batches batchWindow) {
	for index := range batches {
		batches[index] = storedBatch{
			offset: d.readUint(), firstSequence: uint32(d.readUint()), lastRecordHash: uint32(d.readUint()),
		}
		if isVersion3 {
			batches[index].batchHash = d.readUint()
			batches[index].timestamp = int64(d.readUint())
		}
	}
	return batches
}

// readRecordProducers fills an empty table.
func (d *stateDecoder) readRecordProducers(table *recordProducerTable) error {
	table.evictedID = d.readUint()
	table.evictedTimestamp = d.readUint()
	for range d.readCount(MaxProducers) {
		p := recordProducerState{
			id: d.readUint(), epoch: uint32(d.readUint()), nextSequence: d.readUint(), lastTime: d.readDuration(),
			history: recordHistory{maxTimestamp: d.readUint()},
		}
		p.history.batches = d.readBatches(table.isVersion3)
		if table.isVersion3 {
			p.history.term = d.readUint()
			p.history.minNewTimestamp = d.readUint()
			for range d.readCount(maxFormerTerms) {
				table.formerTerms.addTerm(p.id, formerTerm{batches: d.readBatches(true), expirySeconds: uint32(d.readUint())})
			}
		}
		if table.findSlot(p.id) != 0 {
			return newRepeatedProducerError(p.id)
		}
		table.add(p)
	}
	return nil
}

func newRepeatedProducerError(id uint64) error {
	return fmt.Errorf("%w: state repeats producer id=%d", ErrMalformed, id)
}

// decode fills an empty state.
func (s *logState) decode(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	version := data[0]
	if version < 1 || version > stateVersion {
		return fmt.Errorf("%w: unknown state version=%d, expected 1 to %d", ErrMalformed, version, stateVersion)
	}
	d := stateDecoder{data: data[1:]}
	s.stampTerm, s.stamp, s.logTime = d.readUint(), d.readDuration(), d.readDuration()
	s.firstOffset, s.firstBytes = d.readUint(), d.readUint()
	s.timestamp, s.lastKeyExpiry, s.producers.evictedIndex = int64(d.readUint()), uint32(d.readUint()), d.readUint()
	s.end = d.readMark()
	for range d.readCount(maxMarks) {
		s.marks = append(s.marks, d.readMark())
	}
	for range d.readCount(MaxProducers) {
		if err := d.readProducer(&s.producers, version); err != nil {
			return err
		}
	}
	for range d.readCount(MaxCursors) {
		cursor := cursorState{offset: d.readUint()}
		name := d.readString(MaxCursorNameBytes)
		if version >= 3 {
			cursor.revision = d.readUint()
		}
		if version >= 4 {
			cursor.metadata = d.readString(MaxCursorMetadataBytes)
		}
		s.setCursor(name, cursor)
	}
	if version >= 2 {
		s.producers.quotaBytes = d.readUint()
		s.keyCutoff = keyCutoff{
			firstOffset: d.readUint(), pendingOffset: d.readUint(), pendingSeconds: uint32(d.readUint()),
		}
		s.producers.recordProducers.isVersion3 = version >= 3
		if err := d.readRecordProducers(&s.producers.recordProducers); err != nil {
			return err
		}
	}
	if version >= 5 {
		s.cursorDeletionCount = d.readUint()
	}
	if version >= 4 {
		s.readUpgradedFields(&d)
	} else if version == 3 && len(d.data) > 0 {
		s.keyExtension = keyExtension{
			pauseTime: d.readDuration(), delaySeconds: uint32(d.readUint()), windowSeconds: uint32(d.readUint()),
		}
	}
	if d.failed || len(d.data) > 0 {
		return fmt.Errorf("%w: state of %d bytes is truncated, exceeds a limit or has trailing data",
			ErrMalformed, len(data))
	}
	return nil
}
