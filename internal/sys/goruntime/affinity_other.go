//go:build !linux

package goruntime

import "runtime"

func countAllowedCores() int { return runtime.NumCPU() }
