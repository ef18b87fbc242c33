package hugepages

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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

// heapRange is a part of the heap's address space. It does not keep any object alive.
type heapRange struct{ address, sizeBytes uintptr }

// AdviseHeap asks for transparent huge pages for the next sizeBytes of heap growth. Each append touches the state of
// another replica, so with 4 KiB pages most of those accesses also miss the TLB. The runtime has no such setting, but
// it keeps the mapping of a freed object and allocates from the lowest address, so advising one untouched object
// covers the later heap. See journal/append-cpu.md.
func AdviseHeap(sizeBytes int64) {
	// This is the runtime's own switch, which the advice would override.
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	object := make([]byte, min(sizeBytes, maxAdvisedBytes))
	advised := heapRange{uintptr(unsafe.Pointer(unsafe.SliceData(object))), uintptr(len(object))}
	// A kernel without transparent huge pages refuses, which costs only speed.
	err := unix.Madvise(object, unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
	if err == nil {
		go advised.populateAfterEachCollection()
	}
}

// populateAfterEachCollection faults in the pages that the heap will use before the next collection. The first access
// to a huge page takes up to 10 ms in a virtual machine, which would otherwise stall an append.
func (r heapRange) populateAfterEachCollection() {
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for collected := make(chan struct{}, 1); ; <-collected {
		runtime.AddCleanup(new(*byte), func(collected chan struct{}) { collected <- struct{}{} }, collected)
		metrics.Read(goal)
		goalBytes := uintptr(goal[0].Value.Uint64())
		if !r.populate(min(goalBytes, r.sizeBytes) + goalBytes/goalMarginDivisor) {
			return
		}
	}
}

// populate faults in the first sizeBytes without changing them. It returns false on a kernel older than 5.14.
func (r heapRange) populate(sizeBytes uintptr) bool {
	// Each call holds the lock of the address space, so it covers one page.
	for offset := uintptr(0); offset < sizeBytes && offset+hugePageBytes <= r.sizeBytes; offset += hugePageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, r.address+offset, hugePageBytes, unix.MADV_POPULATE_WRITE); errno == unix.EINVAL {
			return false
		}
	}
	return true
}
