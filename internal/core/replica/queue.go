package replica

import "github.com/saltmarsh/weir/internal/sys/prefetch"

// queue is a FIFO in a ring whose capacity follows its length, so that idle replicas hold little memory.
type queue[T any] struct {
	items  []T
	head   int
	length int
}

const (
	minQueueCapacity = 4
	// keptQueueCapacity is not shrunk, so that a steady load allocates nothing.
	keptQueueCapacity = 64
)

func (q *queue[T]) get(position int) *T { return &q.items[(q.head+position)&(len(q.items)-1)] }

// prefetchEnds starts to load the slots of the next pop and the next push.
func (q *queue[T]) prefetchEnds() {
	if len(q.items) > 0 {
		prefetch.Object(q.get(0))
		prefetch.Object(q.get(q.length))
	}
}

func (q *queue[T]) push(item T) {
	if q.length == len(q.items) {
		q.resize(max(2*q.length, minQueueCapacity))
	}
	*q.get(q.length) = item
	q.length++
}

func (q *queue[T]) pop() T {
	var zero T
	slot := q.get(0)
	item := *slot
	*slot = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.length--
	return item
}

// shrink frees a ring that is mostly empty. It is separate from pop because a busy log empties its queues
// all the time; the replica calls it at checkpoints.
func (q *queue[T]) shrink() {
	capacity := len(q.items)
	for capacity > keptQueueCapacity && q.length <= capacity/4 {
		capacity /= 2
	}
	if capacity < len(q.items) {
		q.resize(capacity)
	}
}

func (q *queue[T]) resize(capacity int) {
	items := make([]T, capacity)
	for position := range q.length {
		items[position] = *q.get(position)
	}
	q.items = items
	q.head = 0
}

// removeFunc removes the items for which shouldRemove returns true, and keeps the order of the others.
func (q *queue[T]) removeFunc(shouldRemove func(item *T) bool) {
	kept := 0
	for position := range q.length {
		if item := q.get(position); !shouldRemove(item) {
			*q.get(kept) = *item
			kept++
		}
	}
	var zero T
	for position := kept; position < q.length; position++ {
		*q.get(position) = zero
	}
	q.length = kept
}
