//go:build !linux

// Package childprocess ties a child to its parent, and to no other process.
package childprocess

import "syscall"

// NewAttributes leaves the child in the parent's process group. Only Linux
// has a parent-death signal, so here the children outlive a parent's SIGKILL.
func NewAttributes() *syscall.SysProcAttr { return nil }
