//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves the child in the parent's process group. Only Linux
// has a parent-death signal, so here the children outlive a parent's SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
