package client

// This file limits what a client does beyond its appends, once a node has reported many clients. Retries, probes,
// lookups, connections and tunnels draw on one budget. See journal/many-publishers.md.

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// The budget refills by budgetRate units a second. The other constants are costs in those units.
const (
	budgetRate, budgetBurst = 6, 18
	retryCost, probeCost    = 1, 1
	lookupCost              = 2
	connectionCost          = 3
	tunnelCost              = 12
	// busyMemory is how long the overload of any node explains a delay, so that no link is blamed for it.
	busyMemory = 2 * time.Second
)

type reactionBudget struct {
	limiter   *rate.Limiter
	isLimited atomic.Bool
	// busyUntil is a time.Duration.
	busyUntil atomic.Int64
}

// trySpend reports whether the budget allows an action of cost now.
func (b *reactionBudget) trySpend(cost int) bool {
	return !b.isLimited.Load() || b.limiter.AllowN(time.Now(), cost)
}

// reserve returns the delay, with jitter, after which the budget allows an action of cost.
func (b *reactionBudget) reserve(cost int) time.Duration {
	if b.trySpend(cost) {
		return 0
	}
	return addJitter(2 * time.Duration(cost) * time.Second / budgetRate)
}
