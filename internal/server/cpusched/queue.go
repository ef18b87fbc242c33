package cpusched

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// waiter is a call of Acquire that waits.
type waiter struct {
	work                    Work
	enqueueTime, expiryTime time.Duration
	// granted receives the wait.
	granted chan time.Duration
}

func newWaiter(work Work, now time.Duration) *waiter {
	return &waiter{work: work, enqueueTime: now, expiryTime: now + work.MaxWait, granted: make(chan time.Duration, 1)}
}

func (w *waiter) isExpired(now time.Duration) bool {
	return w.work.Policy != Wait && now >= w.expiryTime
}

// tenantQueue lists the waiters of one tenant, oldest first. It is never empty.
type tenantQueue struct {
	waiters []*waiter
	// virtualTime grows by the cost of each grant.
	virtualTime time.Duration
}

// takeWaiter removes the waiter that is served next.
func (q *tenantQueue) takeWaiter(now time.Duration) (taken *waiter) {
	if oldest := q.waiters[0]; oldest.work.Policy == RefuseOldest && !oldest.isExpired(now) {
		taken, q.waiters = q.waiters[len(q.waiters)-1], q.waiters[:len(q.waiters)-1]
	} else {
		taken, q.waiters = oldest, q.waiters[1:]
	}
	return taken
}

// tenantHeap is a heap.Interface whose first element has the lowest virtualTime.
type tenantHeap []*tenantQueue

func (h *tenantHeap) Len() int           { return len(*h) }
func (h *tenantHeap) Less(i, j int) bool { return (*h)[i].virtualTime < (*h)[j].virtualTime }
func (h *tenantHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *tenantHeap) Push(tenant any)    { *h = append(*h, tenant.(*tenantQueue)) }

func (h *tenantHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// classQueue orders the waiters of one class by start-time fair queuing. The mutex of the Scheduler guards it.
type classQueue struct {
	// credit is the time that may be granted. The last grant can leave it negative.
	credit  time.Duration
	tenants map[string]*tenantQueue
	order   tenantHeap
	// deferred is sorted by expiry time. waitingCount includes it.
	deferred     []*waiter
	waitingCount int
	// busyTime is when waitingCount last rose from 0.
	busyTime time.Duration
	// virtualTime is that of the tenant that got the latest grant.
	virtualTime time.Duration
	// grantedTime and waitedTime are totals for the metrics.
	grantedTime, waitedTime time.Duration
}

func (q *classQueue) charge(cost time.Duration) {
	q.credit -= cost
	q.grantedTime += cost
}

func (q *classQueue) addWaiter(added *waiter) {
	if q.waitingCount == 0 {
		q.busyTime = added.enqueueTime
	}
	q.waitingCount++
	if tenant := q.tenants[added.work.Tenant]; tenant != nil {
		tenant.waiters = append(tenant.waiters, added)
		return
	}
	if q.tenants == nil {
		q.tenants = make(map[string]*tenantQueue)
	}
	// Its first work counts in advance, because a tenant without a waiter leaves no record of what it has used.
	tenant := &tenantQueue{waiters: []*waiter{added}, virtualTime: q.virtualTime + added.work.Cost}
	q.tenants[added.work.Tenant] = tenant
	heap.Push(&q.order, tenant)
}

// grantWaiters spends the credit. It defers the work that has exceeded waits.
func (q *classQueue) grantWaiters(now time.Duration, waits timelyWaits) {
	for len(q.order) > 0 && q.credit > 0 {
		tenant := q.order[0]
		taken := tenant.takeWaiter(now)
		q.virtualTime = tenant.virtualTime
		switch timelyWait := waits[taken.work.Policy]; {
		case taken.work.Class != refusal && timelyWait > 0 && (taken.isExpired(now) || now-taken.enqueueTime >= timelyWait):
			q.deferWaiter(taken)
		case taken.isExpired(now) && taken.work.Policy != Defer:
			tenant.virtualTime += q.grantWaiter(now, taken, refusalCost)
		default:
			tenant.virtualTime += q.grantWaiter(now, taken, taken.work.Cost)
		}
		if len(tenant.waiters) == 0 {
			delete(q.tenants, taken.work.Tenant)
			heap.Pop(&q.order)
		} else {
			heap.Fix(&q.order, 0)
		}
	}
	for len(q.deferred) > 0 && q.credit > 0 && !q.deferred[0].isExpired(now) {
		taken := q.takeDeferred()
		q.grantWaiter(now, taken, taken.work.Cost)
	}
}

func (q *classQueue) deferWaiter(deferred *waiter) {
	if deferred.work.Policy == Shed {
		deferred.expiryTime = deferred.enqueueTime
	}
	index, _ := slices.BinarySearchFunc(q.deferred, deferred.expiryTime, func(other *waiter, expiryTime time.Duration) int {
		return cmp.Compare(other.expiryTime, expiryTime)
	})
	q.deferred = slices.Insert(q.deferred, index, deferred)
}

func (q *classQueue) takeDeferred() (taken *waiter) {
	taken, q.deferred = q.deferred[0], q.deferred[1:]
	return taken
}

// moveExpiredWaiters moves the deferred work that has expired to destination.
func (q *classQueue) moveExpiredWaiters(now time.Duration, destination *classQueue) (hasMoved bool) {
	for len(q.deferred) > 0 && q.deferred[0].isExpired(now) {
		expired := q.takeDeferred()
		q.waitingCount--
		expired.work.Class = refusal
		destination.addWaiter(expired)
		hasMoved = true
	}
	return hasMoved
}

// grantWaiter returns cost.
func (q *classQueue) grantWaiter(now time.Duration, granted *waiter, cost time.Duration) time.Duration {
	wait := max(now-granted.enqueueTime, 0)
	q.waitingCount--
	q.charge(cost)
	q.waitedTime += wait
	if granted.work.Class == refusal {
		wait = max(wait, granted.work.MaxWait)
	}
	granted.granted <- wait
	return cost
}
