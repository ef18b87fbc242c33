//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a node in its parent's process group: there is no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
