//go:build !linux

package origintest

import "syscall"

func getProcessAttributes() *syscall.SysProcAttr { return nil }
