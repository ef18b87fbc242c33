package credit

import "github.com/saltmarsh/weir/internal/core/budget"

// stateThreshold divides a state budget among the replicas. A lone log leaves a quarter of it to the others.
const stateThreshold budget.Threshold = 3

// shareDivisors is the inverse of the part of each state budget that is divided equally among a node's replicas.
var shareDivisors = [stateResourceCount]int64{Keys: 8, Producers: 2, Cursors: 2}

// Room is what a node offers of the budget for one kind of replicated state. A follower cannot refuse such state,
// so it reports its Room to the leaders. The zero value means that the Room is unknown.
type Room struct {
	// ShareBytes is what each replica may hold, whatever the others hold. It is positive.
	ShareBytes int64
	// FreeBytes is the unused part of the budget. Shares can make it negative.
	FreeBytes int64
}

// Rooms is indexed by Keys, Producers and Cursors.
type Rooms [stateResourceCount]Room

// CanGrow reports whether a replica that holds usedBytes may get more.
func (r Room) CanGrow(usedBytes int64) bool {
	return r == Room{} || usedBytes < max(r.ShareBytes, stateThreshold.ComputeLimit(r.FreeBytes))
}

// ComputeRoom returns the node's Room for Keys, Producers or Cursors.
func (p *Pool) ComputeRoom(resource Resource) Room { return p.computeRoom(resource, nil) }

// ComputeRoom is Pool.ComputeRoom, including the changes that the account's DeltaBuffer has not published.
func (a *Account) ComputeRoom(resource Resource) Room {
	return a.pool.computeRoom(resource, a.deltaBuffer)
}

// ComputeUnusedShareBytes returns the sum of the node's shares of resource, less what all its replicas hold. The result
// may be negative.
func (a *Account) ComputeUnusedShareBytes(resource Resource) int64 {
	return a.pool.BudgetBytes(resource)/shareDivisors[resource] - a.deltaBuffer.getUsedBytes(a.pool, resource)
}

func (p *Pool) computeRoom(resource Resource, deltaBuffer *DeltaBuffer) Room {
	budgetBytes := p.BudgetBytes(resource)
	return Room{
		ShareBytes: max(budgetBytes/shareDivisors[resource]/max(p.accountCount.Load(), 1), 1),
		FreeBytes:  budgetBytes - deltaBuffer.getUsedBytes(p, resource),
	}
}

// ComputeRooms returns all of the node's Rooms.
func (p *Pool) ComputeRooms() (rooms Rooms) {
	for resource := range stateResourceCount {
		rooms[resource] = p.ComputeRoom(resource)
	}
	return rooms
}

// CountAccounts returns the number of accounts that are not closed.
func (p *Pool) CountAccounts() int64 { return p.accountCount.Load() }

// BudgetBytes returns the node's budget for resource.
func (p *Pool) BudgetBytes(resource Resource) int64 {
	if resource == Keys {
		return p.budgets[resource] + p.extraKeyBytes.Load()
	}
	return p.budgets[resource]
}

// SetExtraKeyBytes sets the amount by which the budget for Keys exceeds Limits.KeyBytes.
func (p *Pool) SetExtraKeyBytes(sizeBytes int64) { p.extraKeyBytes.Store(sizeBytes) }

// StateNames has the names of Keys, Producers and Cursors in the status and in metrics.
var StateNames = [stateResourceCount]string{Keys: "idempotency-keys", Producers: "producers", Cursors: "cursors"}
