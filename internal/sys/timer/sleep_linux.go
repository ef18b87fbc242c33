package timer

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepers holds the idle sleepers. The garbage collector closes the descriptors of those that it drops.
var sleepers sync.Pool

type sleeper struct {
	timer    *kernelTimer
	wakeTime time.Time
	// onReadable is the method value of arm, which is allocated once.
	onReadable func(descriptor uintptr) bool
}

// Sleep pauses the goroutine for at least duration. Without a free file descriptor it is only as precise as
// time.Sleep.
func Sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	wakeTime := time.Now().Add(duration)
	if IsVirtual(wakeTime) {
		time.Sleep(duration)
		return
	}
	idle, found := sleepers.Get().(*sleeper)
	if !found {
		idle = &sleeper{timer: newKernelTimer()}
		idle.onReadable = idle.arm
	}
	idle.wakeTime = wakeTime
	if idle.timer != nil && idle.timer.waitUntil(idle.onReadable) {
		sleepers.Put(idle)
	}
	time.Sleep(time.Until(wakeTime))
}

// arm returns false if the goroutine must wait for the descriptor.
func (s *sleeper) arm(descriptor uintptr) (isDone bool) {
	remaining := time.Until(s.wakeTime)
	return remaining <= 0 || !setTimer(descriptor, remaining)
}

// kernelTimer is a timerfd in the runtime's network poller.
type kernelTimer struct {
	file       *os.File
	descriptor syscall.RawConn
}

// newKernelTimer returns nil if the kernel refuses.
func newKernelTimer() *kernelTimer {
	number, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(number), "timerfd")
	descriptor, err := file.SyscallConn()
	if err != nil {
		return nil
	}
	return &kernelTimer{file: file, descriptor: descriptor}
}

// set makes the timer expire after duration. It fails only after close.
func (t *kernelTimer) set(duration time.Duration) {
	_ = t.descriptor.Control(func(descriptor uintptr) { setTimer(descriptor, max(duration, 1)) })
}

// waitUntil calls isDone at once and after each expiry, until that returns true. It returns false after close.
func (t *kernelTimer) waitUntil(isDone func(descriptor uintptr) bool) bool {
	return t.descriptor.Read(isDone) == nil
}

func (t *kernelTimer) close() { _ = t.file.Close() }

// setTimer needs a duration above 0. Setting a timerfd clears its expiry count, so it is never read. The call cannot
// block, and a raw one does not wake the runtime's monitor thread.
func setTimer(descriptor uintptr, duration time.Duration) (isSet bool) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}
