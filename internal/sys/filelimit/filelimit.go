// Package filelimit divides a node's file descriptors among their users.
package filelimit

import (
	"fmt"
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// minLimit is the lowest RLIMIT_NOFILE with which a node starts.
	minLimit = 256
	// minReserve covers the WAL, which has two descriptors for each segment, and the peer port with its handshakes.
	minReserve = 640
	// maxStoreFiles bounds the kernel's memory for the store's handles.
	maxStoreFiles = 8192
	// maxObjectStoreRequests bounds the threads that a hung mount blocks.
	maxObjectStoreRequests = 512
)

// Budget is the number of descriptors that each user may keep open. The rest of the limit is reserved for the WAL,
// for connections between nodes, and for files that are open during one call. Zero means the user's own limit.
type Budget struct {
	StoreFiles, GRPCConnections, HTTPConnections, KafkaConnections int
	// ObjectStoreRequests each have a connection or a file. They are a part of the reserve.
	ObjectStoreRequests int
}

// ReadBudget divides the RLIMIT_NOFILE of the process, which the Go runtime has raised to its hard limit.
func ReadBudget() (Budget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return Budget{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if limit.Max < minLimit {
		return Budget{}, fmt.Errorf("the open file limit (ulimit -n) is %d, and a node needs at least %d",
			limit.Max, minLimit)
	}
	return divideLimit(int(min(limit.Cur, math.MaxInt32))), nil
}

func divideLimit(limit int) Budget {
	reserve := max(limit/4, min(limit/8*5, minReserve))
	eighth := (limit - reserve) / 8
	return Budget{
		StoreFiles: min(3*eighth, maxStoreFiles), GRPCConnections: 4 * eighth, HTTPConnections: eighth,
		ObjectStoreRequests: min(reserve/8, maxObjectStoreRequests),
	}
}

// GrowTable makes room in the process's descriptor table for the store's files. Linux otherwise doubles the table on
// demand, and each time blocks every open and accept for 10 ms or more. A failure costs only that time.
func (b Budget) GrowTable() {
	descriptor, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_DUPFD_CLOEXEC, b.StoreFiles)
	if err == nil {
		_ = unix.Close(descriptor)
	}
}

// AddKafkaListener returns the budget in which Kafka clients have half of the gRPC connections.
func (b Budget) AddKafkaListener() Budget {
	b.KafkaConnections = b.GRPCConnections / 2
	b.GRPCConnections -= b.KafkaConnections
	return b
}
