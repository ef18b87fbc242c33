package node

// The store's write buffer has between these inverse shares of the memory limit.
const (
	minWriteBufferDivisor = 32
	maxWriteBufferDivisor = 8
)

// computeWriteBufferLimit lends the write buffer the part of the entry cache's budget that is free. A full cache
// means that apply is behind, and its tasks are then large enough to be written as they are. budgetPercent, which
// is positive, scales both budgets.
func (n *Node) computeWriteBufferLimit(cacheBytes, budgetPercent int64) int64 {
	freeBytes := max(n.pool.Limits().EntryCacheBytes*7/8-cacheBytes*100/budgetPercent, 0)
	return min(n.config.MemoryLimit/minWriteBufferDivisor+freeBytes, n.config.MemoryLimit/maxWriteBufferDivisor) * budgetPercent / 100
}
