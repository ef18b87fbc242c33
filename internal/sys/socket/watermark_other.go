//go:build !linux

package socket

// SetWakeUpThreshold does nothing, because other systems also refuse reads below the threshold.
func SetWakeUpThreshold(uintptr, int) {}
