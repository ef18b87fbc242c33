package hugepages

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// maxAdvisedBytes limits the advised range, for which the runtime allocates metadata at once.
const maxAdvisedBytes = 4 << 30

// AdviseHeap asks for transparent huge pages for the next sizeBytes of heap growth. Each append touches the
// state of another replica, so with 4 KiB pages most of those accesses also miss the TLB. The runtime has no such
// setting, but it keeps the mapping of a freed object and allocates from the lowest address, so advising one
// untouched object covers the later heap. See journal/append-cpu.md.
func AdviseHeap(sizeBytes int64) {
	// This is the runtime's own switch, which the advice would override.
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	// A kernel without transparent huge pages refuses, which costs only speed.
	_ = unix.Madvise(make([]byte, min(sizeBytes, maxAdvisedBytes)), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}
