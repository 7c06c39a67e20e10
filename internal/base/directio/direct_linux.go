package directio

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func setDirect(file *os.File, isDirect bool) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = setDirectFlag(descriptor, isDirect) })
	return errors.Join(controlErr, err)
}

func setDirectFlag(descriptor uintptr, isDirect bool) error {
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	flags &^= unix.O_DIRECT
	if isDirect {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}
