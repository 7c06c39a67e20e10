package inventory

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// StartWithLog passes command to start, with its output appended to the file NAME.log in logDirectory.
func StartWithLog(command *exec.Cmd, logDirectory, name string, start func(*exec.Cmd) error) error {
	if err := os.MkdirAll(logDirectory, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(logDirectory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := start(command); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	return nil
}

// KillProcesses returns once each of the started processes has ended.
func KillProcesses(processes map[string]*exec.Cmd) {
	for _, command := range processes {
		_ = command.Process.Kill() // It may have exited.
	}
	for _, command := range processes {
		_ = command.Wait() // The error names the signal.
	}
}
