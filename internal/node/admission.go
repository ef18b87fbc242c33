package node

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/ids"
	"github.com/saltmarsh/weir/internal/sequencer"
)

const (
	// Each iteration of a shard's event loop earns admissionRefillBytes of proposals. What is unused accumulates up
	// to admissionLimitBytes, which absorbs a burst or one long iteration.
	admissionRefillBytes = 1 << 20
	admissionLimitBytes  = 4 << 20
	// logShareFactor is the multiple of the unused limit that one log may take, as in flow.Pool.
	logShareFactor = 4
	logBucketCount = 1024
)

// admissionGate decides which appends a shard has the CPU time for, before any work is spent on them. It admits a
// fixed amount per iteration, and iterations lengthen with the load, so the admitted rate follows the capacity.
type admissionGate struct {
	mutex         sync.Mutex
	admittedBytes int
	// logBytes is what this iteration admitted by log ID, so that the busiest logs are refused first.
	logBytes [logBucketCount]int32
	refused  sequencer.RefusalTable[struct{}]
}

// admit reports whether an append of sizeBytes may be queued. The caller holds mutex.
func (g *admissionGate) admit(now time.Duration, log ids.LogID, producer *sequencer.Producer, sizeBytes int) bool {
	if _, found := g.refused.Find(now, producer); found {
		return false
	}
	logBytes := &g.logBytes[log%logBucketCount]
	// The catalog must commit under overload too. Only the controller writes to it.
	if int(*logBytes) >= logShareFactor*(admissionLimitBytes-g.admittedBytes) && log != ids.CatalogLog {
		g.refused.Add(now, producer, struct{}{})
		return false
	}
	g.refused.Remove(producer)
	sizeBytes = min(sizeBytes+itemOverheadBytes, admissionLimitBytes)
	g.admittedBytes += sizeBytes
	*logBytes += int32(sizeBytes)
	return true
}

// refill begins the next iteration.
func (g *admissionGate) refill() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.admittedBytes != 0 {
		g.admittedBytes = max(min(g.admittedBytes, admissionLimitBytes)-admissionRefillBytes, 0)
		clear(g.logBytes[:])
	}
}
