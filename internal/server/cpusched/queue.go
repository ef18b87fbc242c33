package cpusched

import (
	"container/heap"
	"slices"
	"sort"
	"time"
)

// waiter is a call of Acquire that waits.
type waiter struct {
	work        Work
	enqueueTime time.Duration
	granted     chan Grant
}

func newWaiter(work Work, now time.Duration) *waiter {
	return &waiter{work: work, enqueueTime: now, granted: make(chan Grant, 1)}
}

// computeStartTime returns when the first part of the work began to wait.
func (w *waiter) computeStartTime() time.Duration { return w.enqueueTime - w.work.Age }

func (w *waiter) isExpired(now time.Duration) bool {
	return w.work.Policy != Wait && now-w.computeStartTime() >= w.work.MaxWait
}

// tenantQueue lists the waiters of one tenant, oldest first. It is never empty.
type tenantQueue struct {
	waiters []*waiter
	// virtualTime grows by the cost of each grant.
	virtualTime time.Duration
}

// addWaiter lets late work continue before younger work. Otherwise each part of it would wait for a whole turn of the queue.
func (q *tenantQueue) addWaiter(added *waiter) {
	index := len(q.waiters)
	if added.work.Class == late {
		index = sort.Search(index, func(i int) bool { return q.waiters[i].computeStartTime() > added.computeStartTime() })
	}
	q.waiters = slices.Insert(q.waiters, index, added)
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
		tenant.addWaiter(added)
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
func (q *classQueue) grantWaiters(now time.Duration, isOverloaded bool, lateQueue *classQueue) (hasShed bool) {
	for q.waitingCount > 0 && q.credit > 0 {
		tenant := q.order[0]
		taken := tenant.takeWaiter(now)
		q.waitingCount--
		q.virtualTime = tenant.virtualTime
		isLate := taken.work.Class == late || taken.isExpired(now) ||
			(taken.work.Policy == Shed && isOverloaded && now-taken.enqueueTime >= shedWait)
		switch policy := taken.work.Policy; {
		case isLate && taken.work.Class != late && (policy == Defer || policy == Shed):
			hasShed = hasShed || policy == Shed
			taken.work.Class = late
			lateQueue.addWaiter(taken)
		case isLate && policy != Defer:
			tenant.virtualTime += q.grantWaiter(now, taken, refusalCost, isLate)
		default:
			tenant.virtualTime += q.grantWaiter(now, taken, taken.work.Cost, isLate)
		}
		if len(tenant.waiters) == 0 {
			delete(q.tenants, taken.work.Tenant)
			heap.Pop(&q.order)
		} else {
			heap.Fix(&q.order, 0)
		}
	}
	return hasShed
}

// grantWaiter returns cost.
func (q *classQueue) grantWaiter(now time.Duration, granted *waiter, cost time.Duration, isLate bool) time.Duration {
	wait := max(now-granted.enqueueTime, 0)
	q.charge(cost)
	q.waitedTime += wait
	granted.granted <- Grant{Wait: wait, IsLate: isLate}
	return cost
}
