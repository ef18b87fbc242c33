//go:build !linux

package timer

import "time"

// Sleep pauses the goroutine for at least duration. The runtime's timers are precise on systems with kqueue.
func Sleep(duration time.Duration) { time.Sleep(duration) }

// kernelTimer is never created, because only Linux needs one.
type kernelTimer struct{}

func newKernelTimer() *kernelTimer { return nil }

func (*kernelTimer) set(time.Duration) {}

func (*kernelTimer) waitUntil(func(uintptr) bool) bool { return false }

func (*kernelTimer) close() {}
