package manifest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/storage/vfs"
)

const (
	// slotsPerPage entries fill one block. The first page has only the header, so that no write of an entry can tear it.
	slotsPerPage = vfs.BlockBytes / EntrySize
	// slotsPerRead is the length of a sequential read.
	slotsPerRead = 16 * slotsPerPage
)

// ErrInvalid means that an entry is damaged or missing, or has another version.
var ErrInvalid = errors.New("invalid manifest entry")

// File holds a manifest. A file that does not exist reads as empty, and a write creates it.
type File interface {
	// Read returns the part of buffer that it filled.
	Read(buffer []byte, offset uint64) ([]byte, error)
	Write(data []byte, offset uint64) error
	// Shrink truncates the file if it is longer than sizeBytes.
	Shrink(sizeBytes uint64) error
}

// Manifest is a list of entries in a File.
type Manifest struct {
	file File
	log  ids.LogID
	// The entries are in the slots from firstSlot on. The earlier slots have trimmed ones.
	firstSlot, count int
	// freeRuns is in the order of the entries, and each precedes one.
	freeRuns []freeRun
	// lastResult is that of the last Search.
	lastResult int
}

// New returns a manifest without entries, whatever file has. It reads nothing.
func New(file File, log ids.LogID) *Manifest {
	return &Manifest{file: file, log: log, firstSlot: slotsPerPage}
}

// Open returns the manifest in file from the entry at start on. It ends before the first entry that is invalid, does not
// continue its predecessor, or is refused by accept.
func Open(file File, log ids.LogID, start Position, accept func(Entry) bool) *Manifest {
	m := New(file, log)
	// Any error only shortens the result.
	_ = m.scanSlots(slotsPerPage, -1, func(entry Entry) bool {
		if isFree := entry == (Entry{}); m.count == 0 && (isFree || entry.Start.Byte < start.Byte) {
			m.firstSlot++
		} else if isFree {
			m.addFreeSlots(m.count, 1)
		} else if entry.Start == start && accept(entry) {
			m.count++
			start = entry.End
		} else {
			return false
		}
		return true
	})
	m.dropFreeRuns(m.count)
	return m
}

func (m *Manifest) computeSeed(slot int) uint64 {
	var input [2 * 8]byte
	binary.LittleEndian.PutUint64(input[:], uint64(m.log))
	binary.LittleEndian.PutUint64(input[8:], uint64(slot))
	return xxh3.HashSeed(input[:], formatVersion)
}

// Len returns the number of entries.
func (m *Manifest) Len() int { return m.count }

// scanSlots visits the entries in the slots from slot to endSlot until visit returns false. A negative endSlot is no limit.
func (m *Manifest) scanSlots(slot, endSlot int, visit func(Entry) bool) error {
	slotCount := slotsPerRead
	if endSlot >= 0 {
		slotCount = min(slotCount, endSlot-slot)
	}
	buffer := make([]byte, slotCount*EntrySize)
	for slot != endSlot {
		data, err := m.file.Read(buffer, uint64(slot)*EntrySize)
		if err != nil {
			return err
		}
		for stopSlot := slot + slotCount; slot != stopSlot && slot != endSlot; slot++ {
			entry, isValid := DecodeEntry(data, m.computeSeed(slot))
			if !isValid {
				return fmt.Errorf("%w: log=%d slot=%d", ErrInvalid, m.log, slot)
			} else if !visit(entry) {
				return nil
			}
			data = data[EntrySize:]
		}
	}
	return nil
}

// Scan visits the entries with an index in [low, high) until visit returns false.
func (m *Manifest) Scan(low, high int, visit func(Entry) bool) error {
	if low < 0 || high < low || high > m.count {
		panic(fmt.Sprintf("invalid range of a manifest: low=%d high=%d count=%d", low, high, m.count))
	}
	needsMore := true
	visitUntilStopped := func(entry Entry) bool {
		needsMore = visit(entry)
		return needsMore
	}
	for low < high && needsMore {
		runEnd := high
		if index := slices.IndexFunc(m.freeRuns, func(run freeRun) bool { return run.index > low }); index >= 0 {
			runEnd = min(high, m.freeRuns[index].index)
		}
		slot := m.getSlot(low)
		if err := m.scanSlots(slot, slot+runEnd-low, visitUntilStopped); err != nil {
			return err
		}
		low = runEnd
	}
	return nil
}

// Get returns the entry at index.
func (m *Manifest) Get(index int) (entry Entry, err error) {
	err = m.Scan(index, index+1, func(found Entry) bool {
		entry = found
		return true
	})
	return entry, err
}

// Search returns the index of the first entry that is past, or Len. isPast is false for a prefix of the entries. It reads
// two or three entries if the result is next to the previous one.
func (m *Manifest) Search(isPast func(Entry) bool) (int, error) {
	low, high := 0, m.count
	for probeCount := 0; low < high; probeCount++ {
		index := (low + high) / 2
		if probeCount < 3 {
			index = min(max(m.lastResult-1, low), high-1)
		}
		entry, err := m.Get(index)
		if err != nil {
			return 0, err
		} else if isPast(entry) {
			high = index
		} else {
			low = index + 1
		}
	}
	m.lastResult = low
	return low, nil
}

// Append adds entries, which continue the last one. After an error, the list is unchanged.
func (m *Manifest) Append(entries []Entry) error {
	err := m.writeSlots(m.getSlot(m.count), entries)
	if err == nil {
		m.count += len(entries)
	}
	return err
}

func (m *Manifest) writeSlots(slot int, entries []Entry) error {
	encoded := make([]byte, 0, len(entries)*EntrySize)
	for index, entry := range entries {
		encoded = entry.Append(encoded, m.computeSeed(slot+index))
	}
	return m.file.Write(encoded, uint64(slot)*EntrySize)
}

// Truncate keeps the first count entries. The file keeps the others until Append overwrites them.
func (m *Manifest) Truncate(count int) {
	m.count = min(m.count, count)
	m.dropFreeRuns(m.count)
}

// Reset removes all entries, also from the file, whose blocks may be unreadable.
func (m *Manifest) Reset() error {
	m.firstSlot, m.count, m.freeRuns = slotsPerPage, 0, nil
	return m.file.Shrink(vfs.BlockBytes)
}

// RemoveFirst removes the first count entries. It moves the others to the front once they fit into the trimmed slots, so
// the trimmed slots never exceed their size and a page. A failure or a crash only prevents the move.
func (m *Manifest) RemoveFirst(count int) {
	m.firstSlot = m.getSlot(count)
	m.count -= count
	m.freeRuns = slices.DeleteFunc(m.freeRuns, func(run freeRun) bool { return run.index <= count })
	for index := range m.freeRuns {
		m.freeRuns[index].index -= count
	}
	if trimmedCount := m.firstSlot - slotsPerPage; trimmedCount < max(m.count, slotsPerPage) {
		return
	}
	if m.copyEntries(0, slotsPerPage) != nil {
		return
	}
	m.firstSlot, m.freeRuns = slotsPerPage, nil
	_ = m.ShrinkFile()
}

// ReadFirstOffset returns the last argument of WriteFirstOffset, unless the header is missing, is invalid or has another version.
func (m *Manifest) ReadFirstOffset() (offset uint64, isKnown bool) {
	data, _ := m.file.Read(make([]byte, EntrySize), 0)
	if !isValidSlot(data, m.computeSeed(0)) || binary.LittleEndian.Uint64(data) != headerVersion {
		return 0, false
	}
	return binary.LittleEndian.Uint64(data[8:]), true
}

// WriteFirstOffset records that retention has removed all offsets below offset.
func (m *Manifest) WriteFirstOffset(offset uint64) error {
	fields := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, headerVersion), offset)
	// A write of the whole block also succeeds if that block is unreadable.
	return m.file.Write(appendSlot(make([]byte, 0, vfs.BlockBytes), fields, m.computeSeed(0))[:vfs.BlockBytes], 0)
}
