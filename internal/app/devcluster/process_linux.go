package devcluster

import "syscall"

// newProcessAttributes puts a node in its own process group, so that a terminal's SIGINT reaches only the
// parent, and has the kernel kill the node if the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
