package transfer

import (
	"sync"
	"time"
)

// importMeter measures the time during which at least one received chunk waits for the disk scheduler or is being written.
type importMeter struct {
	mutex       sync.Mutex
	activeCount int
	// total covers the time up to updateTime.
	total      time.Duration
	updateTime time.Time
}

// addImports changes the number of such chunks, and returns the total time.
func (m *importMeter) addImports(count int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if m.activeCount > 0 {
		m.total += now.Sub(m.updateTime)
	}
	m.activeCount += count
	m.updateTime = now
	return m.total
}

// GetImportTime returns for how long the transfers to this node have waited for its disk since its start.
func (e *Endpoint) GetImportTime() time.Duration { return e.imports.addImports(0) }
