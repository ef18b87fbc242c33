package goruntime

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// maxAdvisedBytes limits the advised range, for which the runtime allocates metadata at once.
	maxAdvisedBytes = 4 << 30
	// The populated range exceeds the heap goal by 1/goalMarginDivisor, for stacks and fragmentation.
	goalMarginDivisor = 16
)

// hugePages is a range of the heap's address space. It keeps no object alive. The zero value is empty.
type hugePages struct {
	address                   uintptr
	sizeBytes, populatedBytes int64
}

// adviseHugePages asks for transparent huge pages for the next sizeBytes of heap growth. The runtime has no such
// setting, but it keeps the mapping of a freed object and allocates from the lowest address, so advising one
// untouched object covers the later heap.
func adviseHugePages(sizeBytes int64) (pages hugePages) {
	// With harddecommit, the runtime forbids access to free pages.
	if settings := os.Getenv("GODEBUG"); strings.Contains(settings, "disablethp=1") ||
		strings.Contains(settings, "harddecommit=1") {
		return pages
	}
	object := make([]byte, min(sizeBytes, maxAdvisedBytes))
	// A kernel without transparent huge pages refuses, which costs only speed.
	if unix.Madvise(object, unix.MADV_HUGEPAGE) == nil {
		pages = hugePages{address: uintptr(unsafe.Pointer(unsafe.SliceData(object))), sizeBytes: int64(len(object))}
	}
	debug.FreeOSMemory()
	return pages
}

// populate faults in, without changing them, the pages by which the heap will grow if its goal has risen to
// goalBytes. It leaves alone the lower pages that the runtime has returned.
func (h *hugePages) populate(goalBytes int64) {
	// With one core, this would only gather the faults into a stall of seconds. See journal/scale.md.
	if runtime.NumCPU() == 1 {
		return
	}
	endBytes := min(goalBytes+goalBytes/goalMarginDivisor, h.sizeBytes) / hugePageBytes * hugePageBytes
	for offset := h.populatedBytes; offset < endBytes; offset += hugePageBytes {
		touchPage(h.address + uintptr(offset))
	}
	h.populatedBytes = endBytes
}
