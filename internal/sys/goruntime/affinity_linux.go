package goruntime

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// countAllowedCores returns the current value of what runtime.NumCPU has read at the start of the process.
func countAllowedCores() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return runtime.NumCPU() // The machine has more cores than a CPUSet holds.
	}
	return allowed.Count()
}
