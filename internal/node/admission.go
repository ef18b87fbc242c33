package node

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/core/flow"
	"github.com/saltmarsh/weir/internal/core/sequencer"
	"github.com/saltmarsh/weir/internal/ids"
)

// admissionGate shares the node's flow.Gate between the submitters and the shards.
type admissionGate struct {
	mutex   sync.Mutex
	gate    *flow.Gate
	refused sequencer.RefusalTable[struct{}]
}

// answeredAppend is the part of an append's result that the gate needs.
type answeredAppend struct {
	charge      flow.Charge
	isCommitted bool
	startTime   time.Duration
}

// admit reports whether an append of sizeBytes may be queued. The caller holds mutex, and later passes the charge
// to release.
func (g *admissionGate) admit(now time.Duration, log ids.LogID, producer *sequencer.Producer, sizeBytes int) (charge flow.Charge, isAdmitted bool) {
	// The catalog must commit under overload too. Only the controller writes to it.
	if log == ids.CatalogLog {
		return flow.Charge{}, true
	}
	if _, found := g.refused.Find(now, producer); found {
		return flow.Charge{}, false
	}
	if charge = flow.NewCharge(uint64(log), sizeBytes); !g.gate.Admit(now, charge) {
		g.refused.Add(now, producer, struct{}{})
		return flow.Charge{}, false
	}
	g.refused.Remove(producer)
	return charge, true
}

// release returns the charges of answered. wallClock is in Unix nanoseconds.
func (g *admissionGate) release(now time.Duration, wallClock int64, fsyncDelay time.Duration, answered ...answeredAppend) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, answer := range answered {
		if g.gate.Release(answer.charge); answer.isCommitted {
			g.gate.RecordCommit(now, answer.startTime, answer.charge)
		}
	}
	g.gate.Update(now, wallClock, fsyncDelay)
}

func (g *admissionGate) setPressure(budgetPercent, applyLagPercent int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gate.SetBudgetPercent(budgetPercent)
	g.gate.SetApplyLagPercent(applyLagPercent)
}

// IsOverloaded reports whether the node has recently refused appends because commits were queueing.
func (n *Node) IsOverloaded() bool { return n.gate.isOverloaded(n.now()) }

func (g *admissionGate) getLimitBytes() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.LimitBytes()
}

func (g *admissionGate) isOverloaded(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.IsOverloaded(now)
}
