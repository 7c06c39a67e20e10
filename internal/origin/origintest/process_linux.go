package origintest

import "syscall"

// getProcessAttributes ends a server with a killed test, so that it cannot join a later server that reuses a port.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
