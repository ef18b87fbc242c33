package outcomes

import (
	"sync"
	"time"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const (
	// WindowDuration is the time that a Window covers.
	WindowDuration = 5 * time.Second

	slotCount    = 50
	slotDuration = WindowDuration / slotCount
)

// Window holds the outcomes that a node has learned of within WindowDuration. It is safe for concurrent use.
type Window struct {
	startTime time.Time

	mutex sync.Mutex
	// slots[n%slotCount] holds the nth slotDuration since startTime, for the slotCount values of n up to lastSlot.
	slots    [slotCount]weirv1.AppendOutcomes
	lastSlot int64
}

// NewWindow returns an empty window, which needs no timer.
func NewWindow() *Window { return &Window{startTime: time.Now()} }

// advance clears the expired slots and returns the current one. It needs the mutex.
func (w *Window) advance() *weirv1.AppendOutcomes {
	currentSlot := int64(time.Since(w.startTime) / slotDuration)
	for age := range min(currentSlot-w.lastSlot, slotCount) {
		w.slots[(currentSlot-age)%slotCount].Reset()
	}
	w.lastSlot = currentSlot
	return &w.slots[currentSlot%slotCount]
}

// Add adds counts at the current time.
func (w *Window) Add(counts *weirv1.AppendOutcomes) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	Merge(w.advance(), counts)
}

// AddAcknowledgement adds one acknowledged append.
func (w *Window) AddAcknowledgement(latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	slot := w.advance()
	slot.AcknowledgedCount++
	addToBucket(slot, findBucket(latency), 1)
}

// Sum returns all that the window holds.
func (w *Window) Sum() *weirv1.AppendOutcomes {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advance()
	total := &weirv1.AppendOutcomes{}
	for index := range w.slots {
		Merge(total, &w.slots[index])
	}
	return total
}
