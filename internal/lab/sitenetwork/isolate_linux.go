package sitenetwork

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const isolationVariable = "SITENETWORK_IS_ISOLATED"

// Isolate returns nil only in a run of the program that has its own network and process namespaces. That run
// can reach no other machine, and leaves no process behind.
func Isolate(ctx context.Context) error {
	if os.Getenv(isolationVariable) == "" {
		return RunAgain(ctx, unix.CLONE_NEWNET|unix.CLONE_NEWPID, isolationVariable)
	}
	return unix.Mount("proc", "/proc", "proc", 0, "")
}

// RunAgain runs the program with a variable set, as root of private mounts and of the namespaces
// of cloneFlags, and exits with its status. It returns only if that run cannot start.
func RunAgain(ctx context.Context, cloneFlags uintptr, variable string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), variable+"=1")
	command.Cancel = func() error { return command.Process.Signal(unix.SIGTERM) }
	// Only as an unshare flag does CLONE_NEWNS also stop mounts from propagating to the machine.
	attributes := &syscall.SysProcAttr{Cloneflags: cloneFlags, Unshareflags: unix.CLONE_NEWNS, Pdeathsig: unix.SIGKILL}
	if command.SysProcAttr = attributes; os.Geteuid() != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// The child gets its Pdeathsig when this thread ends.
	runtime.LockOSThread()
	if err := command.Run(); command.ProcessState == nil {
		return fmt.Errorf("create the namespaces: %w", err)
	}
	os.Exit(command.ProcessState.ExitCode())
	return nil
}
