package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
)

const (
	// controlDirectory has mode 0700, which is the socket's access control.
	controlDirectory = "control"
	socketName       = "socket"
	// maxSocketPathLength is the lowest limit of the supported systems.
	maxSocketPathLength = 103
)

// useSocketPath calls use with a path of the control socket that is short enough
// for a socket address, and is valid during the call.
func useSocketPath[T any](dataDirectory string, use func(path string) (T, error)) (result T, err error) {
	path := filepath.Join(dataDirectory, controlDirectory, socketName)
	if len(path) <= maxSocketPathLength {
		return use(path)
	}
	if runtime.GOOS != "linux" {
		return result, fmt.Errorf("the socket path %s is longer than %d bytes: use a shorter data directory", path, maxSocketPathLength)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), socketName))
}

// listenControl replaces the endpoint of an earlier process. The secret of a socket is empty.
// The caller holds the lock of the data directory.
func listenControl(dataDirectory string) (listener net.Listener, secret string, err error) {
	// A client prefers this file to the socket.
	if err := os.Remove(filepath.Join(dataDirectory, addressFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, "", err
	}
	if listener, err = listenSocket(dataDirectory); err != nil {
		return listenLoopback(dataDirectory)
	}
	return listener, "", nil
}

func listenSocket(dataDirectory string) (net.Listener, error) {
	directory := filepath.Join(dataDirectory, controlDirectory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// A copy of the data directory can have lost the mode.
	if err := os.Chmod(directory, 0o700); err != nil {
		return nil, err
	}
	return useSocketPath(dataDirectory, func(path string) (net.Listener, error) {
		_ = os.Remove(path) // ListenUnix reports a file that is still there.
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
		if err != nil {
			return nil, err
		}
		// By then the path may name another directory.
		listener.SetUnlinkOnClose(false)
		return listener, nil
	})
}
