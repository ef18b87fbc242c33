package cpusched

import (
	"container/heap"
	"time"
)

// waiter is a call of Acquire that waits.
type waiter struct {
	work        Work
	enqueueTime time.Duration
	// granted receives the wait.
	granted chan time.Duration
}

func newWaiter(work Work, now time.Duration) *waiter {
	return &waiter{work: work, enqueueTime: now, granted: make(chan time.Duration, 1)}
}

func (w *waiter) isExpired(now time.Duration) bool {
	return w.work.Policy != Wait && now-w.enqueueTime >= w.work.MaxWait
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
	credit       time.Duration
	tenants      map[string]*tenantQueue
	order        tenantHeap
	waitingCount int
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

// grantWaiters spends the credit, and moves deferred work to lateQueue.
func (q *classQueue) grantWaiters(now time.Duration, lateQueue *classQueue) {
	for q.waitingCount > 0 && q.credit > 0 {
		tenant := q.order[0]
		taken := tenant.takeWaiter(now)
		q.waitingCount--
		q.virtualTime = tenant.virtualTime
		switch {
		case !taken.isExpired(now):
			tenant.virtualTime += q.grantWaiter(now, taken, taken.work.Cost)
		case taken.work.Policy == Defer:
			taken.work.Policy = Wait
			lateQueue.addWaiter(taken)
		default:
			tenant.virtualTime += q.grantWaiter(now, taken, refusalCost)
		}
		if len(tenant.waiters) == 0 {
			delete(q.tenants, taken.work.Tenant)
			heap.Pop(&q.order)
		} else {
			heap.Fix(&q.order, 0)
		}
	}
}

// grantWaiter returns cost.
func (q *classQueue) grantWaiter(now time.Duration, granted *waiter, cost time.Duration) time.Duration {
	wait := max(now-granted.enqueueTime, 0)
	q.charge(cost)
	q.waitedTime += wait
	granted.granted <- wait
	return cost
}
