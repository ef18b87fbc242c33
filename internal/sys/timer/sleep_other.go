//go:build !linux

package timer

import "time"

// Sleep pauses the goroutine for at least duration. The runtime's timers are precise on systems with kqueue.
func Sleep(duration time.Duration) { time.Sleep(duration) }
