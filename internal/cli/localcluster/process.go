package localcluster

import (
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
)

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// getSpawnQueue returns the queue of the goroutine that starts every child. The
// parent-death signal fires when the thread that forked the child exits, not the
// process, so that goroutine owns a thread that never exits.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range queue {
			spawn()
		}
	}()
	return queue
})

// startProcess runs argv with its output appended to the file at logPath.
func startProcess(argv, environment []string, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command := exec.Command(argv[0], argv[1:]...)
	command.Env = environment
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = childprocess.NewAttributes()
	started := make(chan error)
	getSpawnQueue() <- func() { started <- command.Start() }
	if err := <-started; err != nil {
		return nil, err
	}
	child := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The outcome is in command.ProcessState.
		close(child.exited)
	}()
	return child, nil
}

// isRunning accepts a nil receiver, which stands for a node that never started.
func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}
