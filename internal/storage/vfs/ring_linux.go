package vfs

// This file is an experiment that runs the WAL's writes and fsyncs through io_uring. The goroutine waits in the
// runtime's network poller, so no thread blocks in a system call. See journal/io-uring.md.

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// isRingEnabled is off because the ring gains nothing; see journal/io-uring.md.
var isRingEnabled = os.Getenv("WEIR_EXPERIMENT_IO_URING") != ""

// These are constants of linux/io_uring.h.
const (
	operationFsync, operationWrite = 3, 23
	fsyncDataOnly                  = 1
	submissionsOffset              = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [8]uint32
	// Each has the offsets of the head, the tail, the mask, and so on.
	submissionOffsets, completionOffsets [10]uint32
}

type submission struct {
	operation, flags uint8
	priority         uint16
	descriptor       int32
	offset, address  uint64
	length, options  uint32
	_                [4]uint64
}

// ring runs one operation at a time.
type ring struct {
	descriptor uintptr
	poller     syscall.RawConn
	parameters ringParameters
	memory     []byte
	submission *submission
}

var idleRings = make(chan *ring, 8)

func newRing() (*ring, error) {
	r := &ring{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, fmt.Errorf("io_uring_setup: %w", errno)
	}
	r.descriptor = descriptor
	const protection = unix.PROT_READ | unix.PROT_WRITE
	entries, err := unix.Mmap(int(descriptor), submissionsOffset, BlockBytes, protection, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	r.submission = (*submission)(unsafe.Pointer(&entries[0]))
	if r.memory, err = unix.Mmap(int(descriptor), 0, BlockBytes, protection, unix.MAP_SHARED); err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(int(descriptor), true); err != nil {
		return nil, err
	}
	r.poller, err = os.NewFile(descriptor, "io_uring").SyscallConn()
	return r, err
}

func (r *ring) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.memory[offset]))
}

// runOperation returns the result of request.
func runOperation(request submission) (result int, err error) {
	var r *ring
	select {
	case r = <-idleRings:
	default:
		if r, err = newRing(); err != nil {
			return 0, err
		}
	}
	*r.submission = request
	r.getWord(r.parameters.submissionOffsets[1]).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0); errno != 0 {
		return 0, errno
	}
	offsets := &r.parameters.completionOffsets
	head, tail := r.getWord(offsets[0]), r.getWord(offsets[1])
	if err := r.poller.Read(func(uintptr) bool { return head.Load() != tail.Load() }); err != nil {
		return 0, err
	}
	const completionBytes, resultOffset = 16, 8
	result = int(int32(r.getWord(offsets[5] + head.Load()%r.parameters.completionCount*completionBytes + resultOffset).Load()))
	head.Add(1)
	select {
	case idleRings <- r:
	default:
	}
	if result < 0 {
		return 0, unix.Errno(-result)
	}
	return result, nil
}

func (f osFile) usesRing() bool { return isRingEnabled && strings.Contains(f.Name(), "/wal/") }

func (f osFile) WriteAt(data []byte, offset int64) (count int, err error) {
	if !f.usesRing() || len(data) == 0 {
		return f.File.WriteAt(data, offset)
	}
	defer runtime.KeepAlive(data)
	err = f.callSystem("write", func(fd int) (err error) {
		if len(data) < BlockBytes { // The end marker goes to the page cache, for which the ring would wake a worker.
			written, _, _ := unix.RawSyscall6(unix.SYS_PWRITE64, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset), 0, 0)
			count = int(written)
			return nil
		}
		address := uint64(uintptr(unsafe.Pointer(&data[0])))
		count, err = runOperation(submission{
			operation: operationWrite, descriptor: int32(fd), offset: uint64(offset), address: address, length: uint32(len(data)),
		})
		return err
	})
	if err == nil && count < len(data) {
		err = unix.ENOSPC
	}
	return count, err
}

func syncThroughRing(fd int) error {
	_, err := runOperation(submission{operation: operationFsync, descriptor: int32(fd), options: fsyncDataOnly})
	return err
}
