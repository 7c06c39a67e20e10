package localcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Role is the command that a node runs.
type Role string

// The roles.
const (
	RoleScheduler Role = "scheduler"
	RoleOrigin    Role = "origin"
	RoleWorker    Role = "worker"
	RoleGateway   Role = "gateway"
)

// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
const stopTimeout = 3 * time.Second

// NodeSpec describes a node to add. Only a worker uses the capacities, the budget
// and the operator.
type NodeSpec struct {
	Role Role `json:"role"`
	// Name defaults to the role and the next free number, such as worker-7.
	Name string `json:"name"`
	// Operator defaults to the name, which makes the worker its own failure domain.
	Operator string `json:"operator,omitempty"`
	// Site labels a worker or a gateway.
	Site     string `json:"site,omitempty"`
	Capacity int64  `json:"capacity,omitempty"`
	// DownloadBudget is in bytes per second.
	DownloadBudget float64 `json:"download_budget,omitempty"`
	// QueryCapacity is in chunk reads per second. Zero selects the cluster's setting.
	QueryCapacity float64 `json:"query_capacity,omitempty"`
	// IsRelay gives a gateway --relay-listen.
	IsRelay bool `json:"is_relay,omitempty"`
	// Arguments are appended to the command.
	Arguments []string `json:"arguments,omitempty"`
}

// Node is one member of a cluster. Its identity and addresses outlast its
// processes. The fields are read-only, and the methods are safe for concurrent use.
type Node struct {
	NodeSpec
	// Address is the host:port on which the node listens.
	Address string `json:"address"`
	// MetricsAddress serves /healthz, /readyz and /metrics over plain HTTP.
	MetricsAddress string `json:"metrics_address"`
	// RelayAddress is empty unless IsRelay is set.
	RelayAddress string `json:"relay_address,omitempty"`
	// FormerURLs are an origin's earlier URLs, which stored chunks still name.
	FormerURLs    []string `json:"former_urls,omitempty"`
	DataDirectory string   `json:"-"`
	// LogPath receives the output of all of the node's processes.
	LogPath string `json:"-"`
	// Command starts the node. It works without the cluster's parent process.
	Command []string `json:"-"`

	environment []string

	mutex   sync.Mutex
	process *process
	// stopped is true while the node is down on the caller's request.
	stopped bool
	// closed refuses a start that races with Cluster.Close.
	closed bool
}

// URL returns the base URL of the node's listener. Only a gateway's is meant for
// clients without a cluster certificate.
func (n *Node) URL() string {
	if n.Role == RoleGateway {
		return "http://" + n.Address
	}
	return "https://" + n.Address
}

// MetricsURL returns the URL of the node's Prometheus metrics.
func (n *Node) MetricsURL() string { return "http://" + n.MetricsAddress + "/metrics" }

// Start runs the node's command, with whatever its data directory holds. It does
// not wait until the node is ready.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.closed:
		return fmt.Errorf("start %s: the cluster is closed", n.Name)
	case n.process.isRunning():
		return fmt.Errorf("start %s: it is already running", n.Name)
	}
	child, err := startProcess(n.Command, n.environment, n.LogPath)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process, n.stopped = child, false
	return nil
}

// PID returns the ID of the node's latest process, or 0 if it never started.
func (n *Node) PID() int {
	if child := n.getProcess(); child != nil {
		return child.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// Pause freezes the node with SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused node.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and returns once the process has exited. It does nothing to
// a node that is down.
func (n *Node) Kill() { n.terminate(syscall.SIGKILL) }

// Stop is like Kill, but first gives the node a few seconds to shut down.
func (n *Node) Stop() { n.terminate(syscall.SIGTERM, syscall.SIGCONT) }

// GetExitError describes an exit that neither Kill nor Stop caused, with the end
// of the node's log. It returns nil if there was none.
func (n *Node) GetExitError() error {
	n.mutex.Lock()
	child, stopped := n.process, n.stopped
	n.mutex.Unlock()
	if child == nil || stopped || child.isRunning() {
		return nil
	}
	log, _ := os.ReadFile(n.LogPath)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s exited (%s); %s ends with:\n%s",
		n.Name, child.command.ProcessState, n.LogPath, strings.Join(lines[max(0, len(lines)-3):], "\n"))
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	child := n.getProcess()
	if !child.isRunning() {
		return fmt.Errorf("signal %s: it is not running", n.Name)
	}
	return child.command.Process.Signal(signal)
}

func (n *Node) terminate(signals ...syscall.Signal) {
	n.mutex.Lock()
	child := n.process
	isRunning := child.isRunning()
	n.stopped = n.stopped || isRunning
	n.mutex.Unlock()
	if !isRunning {
		return
	}
	for _, signal := range signals {
		if err := child.command.Process.Signal(signal); errors.Is(err, os.ErrProcessDone) {
			break
		}
	}
	select {
	case <-child.exited:
	case <-time.After(stopTimeout):
		_ = child.command.Process.Kill()
		<-child.exited
	}
}

func (n *Node) close() {
	n.mutex.Lock()
	n.closed = true
	n.mutex.Unlock()
	n.Stop()
}

// buildEnvironment returns the parent's environment without the CHUNKSCHED_
// variables, which would configure the node differently from its Command.
func buildEnvironment(extra []string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "CHUNKSCHED_") })
	return append(inherited, extra...)
}
