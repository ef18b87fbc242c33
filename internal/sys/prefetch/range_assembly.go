//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches each 64-byte cache line of the sizeBytes at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, sizeBytes uintptr)
