//go:build !linux

package wakeup

import (
	"sync/atomic"
	"time"
)

// blockThread returns at once, so every wait is on the channel.
func blockThread(*atomic.Uint32, uint32, time.Duration) {}

func wakeThread(*atomic.Uint32) {}
