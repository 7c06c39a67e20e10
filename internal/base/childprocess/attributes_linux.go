// Package childprocess ties a child to its parent, and to no other process.
package childprocess

import "syscall"

// NewAttributes makes the kernel kill the child, even a paused one, when the parent dies. The separate process
// group keeps two signals from the child: a terminal's interrupt, so that the parent stops its children
// in order, and the SIGHUP that paused processes get when the parent's group is orphaned.
func NewAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
