package cpusched

import (
	"sync"
	"time"

	"github.com/saltmarsh/weir/internal/sys/timer"
)

// Class is a kind of client work.
type Class uint8

// The classes.
const (
	// Append is for the connections of publishers, and for the notices and heartbeats of append streams.
	Append Class = iota
	// Read is for all other calls.
	Read
	// Connect is for a connection until its first authenticated call.
	Connect
	// Forwarded is for the connections of other nodes. Those have already spent CPU time on each call, which a refusal wastes.
	Forwarded
	// late is for the work that Defer or Shed has moved out of its class.
	late
	classCount
)

// String returns the label of the class in metrics.
func (c Class) String() string {
	return [classCount]string{"append", "read", "connect", "forwarded", "late"}[c]
}

// weights divide the granted time among the classes that compete for it.
var weights = [classCount]time.Duration{Append: 12, Read: 1, Connect: 3, Forwarded: 12, late: 8}

// Quantum is the work that an idle core is granted at a time.
const Quantum = 800 * time.Microsecond

// MaxRunQueue is the number of runnable goroutines per core at which the grants have fallen from Quantum to 0. Replication
// fills a core at a moderate load, with small batches, so work that waited for an idle core would starve. At 128, an overload
// caused elections.
const MaxRunQueue = 32

const (
	weightSum = 36
	// pollInterval is the time between two checks of the run queue while work waits. It is below Quantum, because costs are
	// estimates. Its timer fires through the network poller, so the sockets of peers are read before the next grant.
	pollInterval = 250 * time.Microsecond
	// guaranteedDivisor is the inverse of the share of the cores that is granted at a run queue of MaxRunQueue.
	guaranteedDivisor = 4
	// refusalCost replaces the cost of work that is refused.
	refusalCost = 10 * time.Microsecond
	// shedWait replaces Work.MaxWait for the policy Shed during an overload, which lasts for overloadDuration after such work
	// was refused. Connections that have queued for overloadDuration/2 show one too.
	shedWait, overloadDuration = 25 * time.Millisecond, time.Second
)

// Cores describes the cores that the process can use.
type Cores interface {
	// CountAll returns at least 1. It is cheap.
	CountAll() int
	// CountIdle returns the cores less the goroutines, but the caller, that run or are runnable. That may be negative.
	CountIdle() int
}

// Policy selects the work that is served when there is more than the CPU has time for. Served in the order of arrival, all
// of it would be too late.
type Policy uint8

// The policies.
const (
	// Wait ignores Work.MaxWait.
	Wait Policy = iota
	// Refuse is for a caller that refuses the work after Work.MaxWait, at little cost.
	Refuse
	// RefuseOldest is Refuse that serves the newest work first, for clients with an unknown timeout.
	RefuseOldest
	// Defer is for work whose refusal is not cheap. After Work.MaxWait it gets only a minor share of the time, so that
	// the rest goes to work that can still succeed.
	Defer
	// Shed is for a client that opens another connection for each request that finds its others busy, so that any wait causes
	// handshakes. The caller refuses the work if Grant.IsLate is set.
	Shed
)

// Work is a request for CPU time.
type Work struct {
	Class Class
	// Tenant names those who share one part of the time of Class.
	Tenant string
	// Cost is an estimate of the CPU time.
	Cost time.Duration
	// Policy applies to work that waits for longer than MaxWait.
	Policy  Policy
	MaxWait time.Duration
	// Age is the time for which earlier parts of the same work have waited. It counts toward MaxWait.
	Age time.Duration
}

// Grant is the result of Acquire.
type Grant struct {
	Wait time.Duration
	// IsLate means that Work.Policy has applied.
	IsLate bool
}

// Scheduler is safe for concurrent use. A nil Scheduler grants everything at once.
type Scheduler struct {
	cores     Cores
	startTime time.Time

	mutex   sync.Mutex
	classes [classCount]classQueue
	// accrualTime is when the classes last got their guaranteed share.
	accrualTime time.Duration
	// overloadEndTime is overloadDuration after the latest refusal by the policy Shed.
	overloadEndTime time.Duration
	// isPolling is true while pollUntilEmpty runs, which it does whenever work waits.
	isPolling bool
}

// New returns a scheduler for cores, or nil if that is nil.
func New(cores Cores) *Scheduler {
	if cores == nil {
		return nil
	}
	return &Scheduler{cores: cores, startTime: time.Now()}
}

// Acquire returns once work may run. The caller must hold no lock. The wait cannot be
// cancelled: the guaranteed share bounds it.
func (s *Scheduler) Acquire(work Work) Grant {
	if s == nil {
		return Grant{}
	}
	now := time.Since(s.startTime)
	if work.Policy == Defer && work.Age >= work.MaxWait {
		work.Class = late
	}
	class := &s.classes[work.Class]
	s.mutex.Lock()
	if class.credit <= 0 && !s.isPolling {
		class.credit += s.measureSpareTime(now)
	}
	if class.credit > 0 && class.waitingCount == 0 {
		class.charge(work.Cost)
		s.mutex.Unlock()
		return Grant{}
	}
	queued := newWaiter(work, now)
	class.addWaiter(queued)
	if !s.isPolling {
		s.isPolling = true
		go s.pollUntilEmpty()
	}
	s.mutex.Unlock()
	return <-queued.granted
}

// measureSpareTime returns the time that the run queue permits to grant, and adds the guaranteed share to the credits. A
// class saves up at most one Quantum per core of that. It requires s.mutex.
func (s *Scheduler) measureSpareTime(now time.Duration) time.Duration {
	coreCount := time.Duration(s.cores.CountAll())
	freeSlotCount := time.Duration(s.cores.CountIdle()) + MaxRunQueue*coreCount
	share := min(max(now-s.accrualTime, 0), time.Second) * coreCount / guaranteedDivisor
	// The share falls as goroutines queue up, so that a cost above its estimate cannot make that queue grow.
	share = share * coreCount / (coreCount + max(-freeSlotCount, 0))
	s.accrualTime = max(now, s.accrualTime)
	for index := range s.classes {
		class := &s.classes[index]
		class.credit = max(class.credit, min(class.credit+share*weights[index]/weightSum, Quantum*coreCount))
	}
	return Quantum * max(freeSlotCount, 0) / (MaxRunQueue + 1)
}

func (s *Scheduler) pollUntilEmpty() {
	for hasWaiters := true; hasWaiters; hasWaiters = s.grantWork() {
		timer.Sleep(pollInterval)
	}
}

// grantWork divides the spare time among the classes that wait.
func (s *Scheduler) grantWork() (hasWaiters bool) {
	now := time.Since(s.startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	spareTime := s.measureSpareTime(now)
	connects := &s.classes[Connect]
	isOverloaded := now < s.overloadEndTime || (connects.waitingCount > 0 && now-connects.busyTime >= overloadDuration/2)
	for {
		var waitingWeight time.Duration
		for index := range s.classes {
			class := &s.classes[index]
			if hasShed := class.grantWaiters(now, isOverloaded, &s.classes[late]); hasShed {
				s.overloadEndTime = now + overloadDuration
			}
			if class.waitingCount > 0 {
				waitingWeight += weights[index]
			}
		}
		s.isPolling = waitingWeight > 0
		if !s.isPolling || spareTime <= 0 {
			return s.isPolling
		}
		// Small portions leave the time that one class does not need to the others.
		const portion = Quantum / 4
		spareTime -= portion
		for index := range s.classes {
			if class := &s.classes[index]; class.waitingCount > 0 {
				class.credit += portion * weights[index] / waitingWeight
			}
		}
	}
}
