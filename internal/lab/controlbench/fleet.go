package controlbench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// workersPerHost keeps a process below 8,192 open files.
const workersPerHost = 7000

// fleet controls the worker hosts. It implements scenario.FleetObserver, and is
// not safe for concurrent use.
type fleet struct {
	*scenario.Fleet
	hosts   []*hostProcess
	running sync.WaitGroup
	// isLive holds, by index, the workers that are running and not leaving.
	isLive map[int]bool
	// liveCount is the size of isLive. Any goroutine may read it.
	liveCount atomic.Int64
	// copies holds, by index, the preloaded replicas of each worker that has not started.
	copies map[int][]heldCopy
}

// hostProcess is a child process that runs RunWorkerHost.
type hostProcess struct {
	address  string
	input    io.Closer
	output   io.Reader
	commands *gob.Encoder
}

func newFleet(spec *scenario.Scenario) *fleet {
	return &fleet{Fleet: spec.NewFleet(), isLive: map[int]bool{}, copies: map[int][]heldCopy{}}
}

// startHosts calls fail when a host exits. A host exits with its input, and so
// never outlives this process.
func (f *fleet) startHosts(ctx context.Context, command []string, pkiDirectory string, fail func(error)) error {
	for range 1 + len(f.Workers)/workersPerHost {
		process := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{pkiDirectory})...)
		process.Stderr = os.Stderr
		input, inputErr := process.StdinPipe()
		output, outputErr := process.StdoutPipe()
		if err := errors.Join(inputErr, outputErr); err != nil {
			return err
		}
		if err := process.Start(); err != nil {
			return err
		}
		host := &hostProcess{input: input, output: output, commands: gob.NewEncoder(input)}
		f.hosts = append(f.hosts, host)
		_, err := fmt.Fscanln(output, &host.address)
		f.running.Go(func() {
			_ = process.Wait() // The outcome is in ProcessState.
			fail(fmt.Errorf("a worker host exited: %s", process.ProcessState))
		})
		if err != nil {
			return fmt.Errorf("read a worker host's address: %w", err)
		}
	}
	return nil
}

func (f *fleet) stopHosts() {
	for _, host := range f.hosts {
		_ = host.input.Close() // The host has exited already.
	}
	f.running.Wait()
}

func (f *fleet) getHost(index int) *hostProcess { return f.hosts[index%len(f.hosts)] }

func (f *fleet) buildCommand(index int, action workerAction) workerCommand {
	target := f.Workers[index]
	return workerCommand{
		Action: action, Name: target.Name, Operator: target.Operator, Seed: uint64(index),
		Capacity: target.Class.Capacity, DownloadBudget: target.Class.DownloadBudget, Copies: f.copies[index],
	}
}

// sendCommand applies an action to a worker.
func (f *fleet) sendCommand(index int, action workerAction) error {
	delete(f.isLive, index)
	if action == actionStart {
		f.isLive[index] = true
	}
	f.liveCount.Store(int64(len(f.isLive)))
	defer delete(f.copies, index)
	return f.getHost(index).commands.Encode(f.buildCommand(index, action))
}

func (f *fleet) createAll() error {
	for index := range f.Workers {
		if err := f.sendCommand(index, actionCreate); err != nil {
			return err
		}
	}
	for _, host := range f.hosts {
		if err := host.commands.Encode(workerCommand{Action: actionWait}); err != nil {
			return err
		}
		if _, err := fmt.Fscanln(host.output, new(string)); err != nil {
			return fmt.Errorf("wait for a worker host: %w", err)
		}
	}
	return nil
}

func (f *fleet) startAll() error {
	for index := range f.Workers {
		if err := f.sendCommand(index, actionStart); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) IsEligible(index int) bool { return f.isLive[index] }

// IsDownloading and ListHolders serve selectors that background churn does not use.
func (f *fleet) IsDownloading(int) bool           { return false }
func (f *fleet) ListHolders(scenario.Chunk) []int { return nil }
