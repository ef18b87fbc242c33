package manifest

// The segments of a missing range arrive newest first, so each is inserted directly after the entry of that range. Free
// slots before that entry make an insertion cost one write.

import (
	"errors"
	"slices"
)

// freeRun is a run of unused slots before the entry at index. In the file, they hold the zero Entry.
type freeRun struct{ index, slotCount int }

// getSlot returns the slot of the entry at index.
func (m *Manifest) getSlot(index int) int {
	slot := m.firstSlot + index
	for _, run := range m.freeRuns {
		if run.index <= index {
			slot += run.slotCount
		}
	}
	return slot
}

// addFreeSlots adds slotCount, which may be negative, to the run before index.
func (m *Manifest) addFreeSlots(index, slotCount int) {
	if runIndex := m.findFreeRun(index); runIndex >= 0 {
		m.freeRuns[runIndex].slotCount += slotCount
	} else {
		m.freeRuns = append(m.freeRuns, freeRun{index, slotCount})
		slices.SortFunc(m.freeRuns, func(a, b freeRun) int { return a.index - b.index })
	}
	m.freeRuns = slices.DeleteFunc(m.freeRuns, func(run freeRun) bool { return run.slotCount == 0 })
}

// findFreeRun returns the index in freeRuns of the run before the entry at index, or -1.
func (m *Manifest) findFreeRun(index int) int {
	return slices.IndexFunc(m.freeRuns, func(run freeRun) bool { return run.index == index })
}

// dropFreeRuns forgets the runs from the one before index on.
func (m *Manifest) dropFreeRuns(index int) {
	m.freeRuns = slices.DeleteFunc(m.freeRuns, func(run freeRun) bool { return run.index >= index })
}

// ReplaceEnd makes entry, which ends where the entry at index does, take over all or the end of that one. After an error the
// caller must Reset.
func (m *Manifest) ReplaceEnd(index int, entry Entry) error {
	shortened, err := m.Get(index)
	if err != nil {
		return err
	} else if shortened.Start == entry.Start {
		return m.writeSlots(m.getSlot(index), []Entry{entry})
	}
	if m.findFreeRun(index) < 0 {
		if err := m.createFreeRun(index); err != nil {
			return err
		}
	}
	shortened.End = entry.Start
	if err := m.writeSlots(m.getSlot(index)-1, []Entry{shortened, entry}); err != nil {
		return err
	}
	for runIndex := m.findFreeRun(index) + 1; runIndex < len(m.freeRuns); runIndex++ {
		m.freeRuns[runIndex].index++
	}
	m.addFreeSlots(index, -1)
	m.count++
	return nil
}

// Merge makes entry replace the consecutive ones that have its start and its end. A failed write gives ErrInvalid.
func (m *Manifest) Merge(entry Entry) error {
	low, err := m.Search(func(other Entry) bool { return other.Start.Byte >= entry.Start.Byte })
	if err != nil {
		return err
	}
	last, err := m.Search(func(other Entry) bool { return other.End.Byte >= entry.End.Byte })
	if err != nil {
		return err
	}
	// The entry takes the first slot, so that any part of the writes leaves a list that Open can continue or end.
	freedCount := m.getSlot(last) - m.getSlot(low)
	for index := low; index <= last; index++ {
		if err := m.writeSlots(m.getSlot(index), []Entry{entry}); err != nil {
			return errors.Join(ErrInvalid, err)
		}
		entry = Entry{}
	}
	m.freeRuns = slices.DeleteFunc(m.freeRuns, func(run freeRun) bool { return low < run.index && run.index <= last })
	for runIndex, run := range m.freeRuns {
		if run.index > last {
			m.freeRuns[runIndex].index -= last - low
		}
	}
	m.count -= last - low
	m.addFreeSlots(low+1, freedCount)
	m.dropFreeRuns(m.count)
	return nil
}

// ShrinkFile removes the slots after the last entry, which Open could take for a continuation of the list.
func (m *Manifest) ShrinkFile() error { return m.file.Shrink(uint64(m.getSlot(m.count)) * EntrySize) }

// createFreeRun copies the entries from index on beyond the last one. It frees at least as many slots as it copies.
func (m *Manifest) createFreeRun(index int) error {
	slot := m.getSlot(index)
	newSlot := max(m.getSlot(m.count), slot+slotsPerPage)
	if err := m.copyEntries(index, newSlot); err != nil {
		return err
	}
	m.dropFreeRuns(index)
	m.addFreeSlots(index, newSlot-slot)
	for ; slot < newSlot; slot += slotsPerRead {
		if err := m.writeSlots(slot, make([]Entry, min(slotsPerRead, newSlot-slot))); err != nil {
			return err
		}
	}
	return nil
}

// copyEntries writes the entries from index on to consecutive slots, which the list does not use.
func (m *Manifest) copyEntries(index, slot int) error {
	for low := index; low < m.count; low += slotsPerRead {
		var entries []Entry
		err := m.Scan(low, min(low+slotsPerRead, m.count), func(entry Entry) bool {
			entries = append(entries, entry)
			return true
		})
		if err == nil {
			err = m.writeSlots(slot+low-index, entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
