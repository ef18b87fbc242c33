package outcomes

import "time"

// Rates are means over WindowDuration. A Kafka batch is one append.
type Rates struct{ AppendsPerSecond, RecordsPerSecond float64 }

// RateMeter counts the appends that leaders acknowledge. One goroutine owns it, and passes a monotonic time. The zero value is
// ready, and needs no timer.
type RateMeter struct {
	// slots[n%len(slots)] holds the nth slotDuration, for the values of n up to lastSlot. The window begins inside the oldest.
	slots    [slotCount + 1]struct{ appendCount, recordCount uint64 }
	lastSlot int64
}

// advance clears the expired slots and returns the index of the current one.
func (m *RateMeter) advance(now time.Duration) int {
	const length = slotCount + 1
	currentSlot := int64(now / slotDuration)
	for age := range min(currentSlot-m.lastSlot, length) {
		index := (currentSlot - age) % length
		clear(m.slots[index : index+1])
	}
	m.lastSlot = max(m.lastSlot, currentSlot)
	return int(m.lastSlot % length)
}

// AddAppend counts one append that has stored recordCount records.
func (m *RateMeter) AddAppend(now time.Duration, recordCount uint32) {
	slot := &m.slots[m.advance(now)]
	slot.appendCount++
	slot.recordCount += uint64(recordCount)
}

// AddRatesTo adds the rates up to now to total.
func (m *RateMeter) AddRatesTo(total *Rates, now time.Duration) {
	oldestIndex := (m.advance(now) + 1) % len(m.slots)
	for index, slot := range m.slots {
		weight := 1 / WindowDuration.Seconds()
		if index == oldestIndex {
			weight *= 1 - float64(now%slotDuration)/float64(slotDuration)
		}
		total.AppendsPerSecond += weight * float64(slot.appendCount)
		total.RecordsPerSecond += weight * float64(slot.recordCount)
	}
}
