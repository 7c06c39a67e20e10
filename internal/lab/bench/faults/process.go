package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/bench/disk"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const readyPollInterval = 20 * time.Millisecond

func (i *Injector) crashNode(event scenario.Event, target *member, copyPath string) error {
	endFault := i.startFault(event, target, checker.EffectDown)
	crashedAt := i.Log.GetElapsed()
	target.Kill()
	isWorker := target.workerIndex >= 0
	if isWorker && event.Duration == 0 {
		i.Recorder.LoseWorker(target.workerIndex, crashedAt)
		return i.Scanner.RemoveWorker(target.Name)
	}
	if isWorker {
		i.Recorder.SetWorkerDown(target.workerIndex, true, crashedAt)
	}
	if event.Disk == scenario.DiskEmpty || event.Disk == scenario.DiskOld {
		if err := i.replaceDisk(event, target, copyPath, crashedAt); err != nil {
			return err
		}
	}
	i.scheduleEnd(event, func(ctx context.Context) error {
		if err := target.Start(); err != nil {
			return err
		}
		i.setRestarting(target, true)
		defer i.setRestarting(target, false)
		if !ctxtime.Poll(ctx, readyPollInterval, func() bool { return target.ProbeReadiness(ctx) == nil }) {
			return nil
		}
		if isWorker {
			i.Recorder.SetWorkerDown(target.workerIndex, false, i.Log.GetElapsed())
		}
		endFault()
		return i.updateDiskLimit(target)
	})
	return nil
}

func (i *Injector) setRestarting(target *member, isRestarting bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	target.isRestarting = isRestarting
}

// CheckRestarts fails unless every restarted node becomes ready within the timeout.
// Such a node counts as down, which would excuse every failure that it causes.
func (i *Injector) CheckRestarts(ctx context.Context, timeout time.Duration) error {
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var names []string
	areReady := ctxtime.Poll(waitContext, readyPollInterval, func() bool { names = i.listUnreadyNodes(); return len(names) == 0 })
	if areReady || ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("restarted and not ready %s after the end of the run: %s", timeout, strings.Join(names, ", "))
}

// listUnreadyNodes omits a node that another fault, on it or on a scheduler, can keep from starting.
func (i *Injector) listUnreadyNodes() (names []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	hasOtherFault := func(node *member) bool { return len(node.faults) > 1 || len(node.faults) == 1 && !node.isRestarting }
	if slices.ContainsFunc(i.schedulers, hasOtherFault) {
		return nil
	}
	for name, node := range i.members {
		if node.isRestarting && !hasOtherFault(node) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (i *Injector) pauseNode(event scenario.Event, target *member) error {
	endFault := i.startFault(event, target, checker.EffectDown)
	i.scheduleEnd(event, func(context.Context) error {
		defer endFault()
		return target.Resume()
	})
	return target.Pause()
}

// drainWorker stops the worker once the leader says that it holds nothing, as an
// operator would.
func (i *Injector) drainWorker(event scenario.Event, target *member) {
	i.startFault(event, target, checker.EffectDrain)
	i.Recorder.DrainWorker(target.workerIndex)
	i.Spawn(func(ctx context.Context) error {
		interval := i.Scenario.Settings.HeartbeatInterval
		// A worker that has only just joined is unknown at first, so refusals are retried too.
		ctxtime.Poll(ctx, interval, func() bool { return i.Client.DrainNode(ctx, target.Name) == nil })
		isEmpty := ctxtime.Poll(ctx, interval, func() bool { return isDrained(ctx, i.Client, target.Name) })
		if !isEmpty {
			return nil
		}
		i.recordFault(event, target.Name, checker.EffectDown, 0)
		i.Recorder.SetWorkerDown(target.workerIndex, true, i.Log.GetElapsed())
		target.Stop()
		return i.Scanner.RemoveWorker(target.Name)
	})
}

func isDrained(ctx context.Context, administrator *client.Client, name string) bool {
	nodes, err := administrator.ListNodes(ctx)
	return err == nil && !slices.ContainsFunc(nodes.Workers, func(worker *pb.WorkerInfo) bool {
		return worker.Name == name && worker.ReplicaCount > 0
	})
}

func (i *Injector) fillDisk(event scenario.Event, target *member) error {
	endFault := i.startFault(event, target, checker.EffectDegraded)
	i.scheduleEnd(event, func(context.Context) error {
		endFault()
		if i.HasFault(target.Name, scenario.FillDisks) || !target.IsRunning() {
			return nil
		}
		return disk.SetFull(target.PID(), false)
	})
	return i.updateDiskLimit(target)
}

// updateDiskLimit applies an active fill_disks fault to the node's current process.
func (i *Injector) updateDiskLimit(target *member) error {
	if !i.HasFault(target.Name, scenario.FillDisks) || !target.IsRunning() {
		return nil
	}
	return disk.SetFull(target.PID(), true)
}

// PrepareOldDisks copies the directories that a crash with `disk: old` will
// restore, and returns the function that applies that crash. It draws workers now,
// and copies every scheduler, because the leader may change meanwhile.
func (i *Injector) PrepareOldDisks(ctx context.Context, event scenario.Event) (apply func(context.Context) error, err error) {
	candidates := i.schedulers
	if event.Action == scenario.CrashWorkers {
		candidates = i.selectTargets(ctx, event)
	}
	copies := map[string]string{}
	for _, candidate := range candidates {
		candidate.isReserved = event.Action == scenario.CrashWorkers
		if copies[candidate.Name], err = i.copyDirectory(event, candidate); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) error {
		if event.Action != scenario.CrashWorkers {
			candidates = i.selectTargets(ctx, event)
		}
		for _, candidate := range candidates {
			candidate.isReserved = false
		}
		return i.applyToTargets(event, candidates, copies)
	}, nil
}

// copyDirectory pauses a running node, so that the copy is a state that a crash could leave.
func (i *Injector) copyDirectory(event scenario.Event, target *member) (path string, err error) {
	if !target.IsRunning() || i.HasFault(target.Name, scenario.PauseSchedulers) {
		return disk.Copy(target.DataDirectory)
	}
	defer i.recordFault(event, target.Name, checker.EffectDown, 0)()
	if err := target.Pause(); err != nil {
		return "", err
	}
	// SIGSTOP takes effect asynchronously, and lets system calls in progress finish.
	time.Sleep(readyPollInterval)
	path, err = disk.Copy(target.DataDirectory)
	return path, errors.Join(err, target.Resume())
}
