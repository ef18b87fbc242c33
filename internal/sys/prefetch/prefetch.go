// Package prefetch asks the CPU to load memory into its cache without waiting for it. A prefetch has no other
// effect, and is harmless for any address.
//
// A node's replicas do not fit in the cache, so an input stalls on one miss after another. Prefetching for a
// whole batch of inputs makes those misses overlap. See journal/append-cpu.md.
package prefetch

import "unsafe"

// Object prefetches *object, which may be nil.
func Object[T any](object *T) {
	if object != nil {
		prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Slice prefetches the elements of items.
func Slice[T any](items []T) {
	if len(items) > 0 {
		prefetchRange(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}
