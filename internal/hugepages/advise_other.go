//go:build !linux

package hugepages

// AdviseHeap does nothing: only Linux has transparent huge pages.
func AdviseHeap(int64) {}
