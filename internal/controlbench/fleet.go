package controlbench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"

	"github.com/fathom-archive/chunksched/internal/scenario"
)

// workersPerHost keeps a process below 8,192 open files.
const workersPerHost = 7000

// fleet controls the worker hosts. It implements scenario.FleetObserver, and is
// not safe for concurrent use.
type fleet struct {
	*scenario.Fleet
	inputs []io.WriteCloser
	hosts  sync.WaitGroup
	// isLive holds, by index, the workers that are running and not leaving.
	isLive map[int]bool
}

// startHosts calls fail when a host exits. A host exits with its input, and so
// never outlives this process.
func (f *fleet) startHosts(ctx context.Context, command []string, pkiDirectory string, fail func(error)) error {
	for range 1 + len(f.Workers)/workersPerHost {
		host := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{pkiDirectory})...)
		host.Stderr = os.Stderr
		input, err := host.StdinPipe()
		if err != nil {
			return err
		}
		if err := host.Start(); err != nil {
			return err
		}
		f.inputs = append(f.inputs, input)
		f.hosts.Go(func() {
			_ = host.Wait() // The outcome is in ProcessState.
			fail(fmt.Errorf("a worker host exited: %s", host.ProcessState))
		})
	}
	return nil
}

func (f *fleet) stopHosts() {
	for _, input := range f.inputs {
		_ = input.Close() // The host has exited already.
	}
	f.hosts.Wait()
}

// sendCommand applies an action to a worker. minBudget raises its download budget.
func (f *fleet) sendCommand(index int, action workerAction, minBudget float64) error {
	target := f.Workers[index]
	if delete(f.isLive, index); action == actionStart {
		f.isLive[index] = true
	}
	return json.NewEncoder(f.inputs[index%len(f.inputs)]).Encode(workerCommand{
		Action: action, Name: target.Name, Operator: target.Operator,
		Capacity: target.Class.Capacity, DownloadBudget: max(minBudget, target.Class.DownloadBudget),
	})
}

func (f *fleet) startAll(minBudget float64) error {
	for index := range f.Workers {
		if err := f.sendCommand(index, actionStart, minBudget); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) IsEligible(index int) bool { return f.isLive[index] }

// IsDownloading and ListHolders serve selectors that background churn does not use.
func (f *fleet) IsDownloading(int) bool           { return false }
func (f *fleet) ListHolders(scenario.Chunk) []int { return nil }
