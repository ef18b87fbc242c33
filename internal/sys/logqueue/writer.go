// Package logqueue decouples a process from its log output. A write never blocks and never fails, whether the output is
// a full pipe, a closed one, a stopped terminal or a file on a disk that hangs.
package logqueue

import (
	"io"
	"sync"
	"time"
)

// limitBytes bounds the queued messages, beside as many that the output is taking.
const limitBytes = 1 << 20

// Writer queues messages for an output. Each Write is one message, which is kept or dropped as a whole. It is safe for
// concurrent use.
type Writer struct {
	output    io.Writer
	onDropped func(messageCount int)

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// drained is closed when drainQueue returns. It is nil while that does not run.
	drained chan struct{}
}

// NewWriter returns a Writer for output. Once output takes messages again, onDropped gets the number that were dropped
// meanwhile. It may call Write.
func NewWriter(output io.Writer, onDropped func(messageCount int)) *Writer {
	return &Writer{output: output, onDropped: onDropped}
}

// Write implements io.Writer.
func (w *Writer) Write(message []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= limitBytes {
		w.droppedCount++
		return len(message), nil
	}
	w.queued = append(w.queued, message...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(message), nil
}

func (w *Writer) drainQueue() {
	for {
		messages, droppedCount := w.takeQueue()
		if messages == nil {
			return
		}
		if droppedCount > 0 {
			w.onDropped(droppedCount)
		}
		_, _ = w.output.Write(messages) // There is nowhere else to report a failure to log.
	}
}

// takeQueue returns nil if drainQueue must return.
func (w *Writer) takeQueue() (messages []byte, droppedCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	messages, droppedCount = w.queued, w.droppedCount
	w.queued, w.droppedCount = nil, 0
	if messages == nil {
		close(w.drained)
		w.drained = nil
	}
	return messages, droppedCount
}

// Flush returns once the output has taken all queued messages, or after timeout.
func (w *Writer) Flush(timeout time.Duration) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(timeout):
		}
	}
}
