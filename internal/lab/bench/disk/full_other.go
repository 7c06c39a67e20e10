//go:build !linux

package disk

import "errors"

// SetFull needs the prlimit system call of Linux.
func SetFull(int, bool) error { return errors.New("fill_disks works only on Linux") }
