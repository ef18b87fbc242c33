package timer

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timers holds the idle timers. The garbage collector closes the descriptors of those that it drops.
var timers sync.Pool

type timer struct {
	descriptor syscall.RawConn
	wakeTime   time.Time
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
	idle, found := timers.Get().(*timer)
	if !found {
		idle = newTimer()
	}
	if idle != nil {
		idle.wakeTime = wakeTime
		if idle.descriptor.Read(idle.onReadable) == nil {
			timers.Put(idle)
		}
	}
	time.Sleep(time.Until(wakeTime))
}

// newTimer returns nil if the kernel refuses.
func newTimer() *timer {
	number, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	descriptor, err := os.NewFile(uintptr(number), "timerfd").SyscallConn()
	if err != nil {
		return nil
	}
	created := &timer{descriptor: descriptor}
	created.onReadable = created.arm
	return created
}

// arm returns false if the goroutine must wait for the descriptor. Setting a timerfd clears its expiry count, so
// it is never read. The call cannot block, and a raw one does not wake the runtime's monitor thread.
func (t *timer) arm(descriptor uintptr) (isDone bool) {
	remaining := time.Until(t.wakeTime)
	if remaining <= 0 {
		return true
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno != 0
}
