package localcluster

import "syscall"

// newProcessAttributes makes the kernel kill the child, even a paused one, when
// the parent dies. The separate process group keeps a terminal's interrupt from
// the children, so that the parent stops them in order.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
