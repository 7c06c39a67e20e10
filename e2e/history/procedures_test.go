//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This file checks the operator's procedures that must lose nothing. accepted_loss_test.go has those that may.

const rollbackRefusal = "nodes have seen a longer archive"

const faultArchiveRolledBack, faultRewound = "archive-rolled-back", "three-rewound"

func TestHistoryOfOperatorProceduresKeepsPromises(t *testing.T) {
	t.Parallel()
	program := buildProgram(t)
	for name, runProcedures := range map[string]func(*cluster, *rand.Rand){
		"rollback and rewind": func(c *cluster, random *rand.Rand) {
			c.recordWorkload(random, func() {
				c.injectSchedulerFault(random, schedulerFault{faultArchiveRolledBack, rollBackArchiveAndPutItBack})
				c.injectSchedulerFault(random, schedulerFault{faultRewound, rewindSchedulers})
			})
		},
		"copy and restore": func(c *cluster, random *rand.Rand) {
			c.recordWorkload(random, c.publishCorrection)
			saved := c.saveCluster()
			c.recordWorkload(random, c.runDestructiveCopy)
			c.recordRestore(saved)
			c.recordWorkload(random, c.publishCorrection)
		},
		"fills":    checkFills,
		"rollback": checkAcceptedRollbacks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, program, storeFile)
			c.moveArchiveToDirectory()
			runProcedures(c, rand.New(rand.NewPCG(*firstSeed, 0)))
		})
	}
}

func (c *cluster) getArchiveDirectory() string { return filepath.Join(c.directory, "archive") }

func (c *cluster) moveArchiveToDirectory() {
	c.checkError(os.Mkdir(c.getArchiveDirectory(), 0o700))
	c.recordFault("archive-moved", roleScheduler, func() {
		c.killNodes(c.schedulers...)
		for _, n := range c.schedulers {
			n.arguments += " --archive file://" + c.getArchiveDirectory()
		}
		c.startNodes(c.schedulers...)
		c.waitUntilStatusContains("file://" + c.getArchiveDirectory())
		c.waitForSchedulers()
		c.waitForGateways()
	})
}

func (c *cluster) waitUntilStatusContains(text string) {
	c.waitUntil("the status contains "+text, func() bool {
		status := c.runCommand("status")
		return strings.Contains(string(status.stdout)+status.Stderr, text)
	})
}

// copyArchive returns a directory with the archive at one instant.
func (c *cluster) copyArchive() string {
	directory := filepath.Join(c.t.TempDir(), "archive")
	c.recordFault("archive-copied", roleScheduler, func() {
		c.killNodes(c.schedulers...)
		c.copyDirectory(c.getArchiveDirectory(), directory)
		c.startNodes(c.schedulers...)
		c.waitForSchedulers()
		c.waitForGateways()
	})
	return directory
}

// restartWithArchive empties the schedulers' disks, and replaces the archive by source. It returns the directory of the former one.
func (c *cluster) restartWithArchive(source string) string {
	former := filepath.Join(c.t.TempDir(), "archive")
	c.emptyDisks(c.schedulers...)
	c.checkError(os.Rename(c.getArchiveDirectory(), former))
	c.copyDirectory(source, c.getArchiveDirectory())
	c.startNodes(c.schedulers...)
	return former
}

// recordWorkload runs publishers, readers and an administrator around runProcedure, and then checks the whole history.
func (c *cluster) recordWorkload(random *rand.Rand, runProcedure func()) {
	c.publishCorrection()
	var tasks sync.WaitGroup
	ctx, stopTasks := context.WithCancel(c.ctx)
	startTask := func(task func(context.Context, *rand.Rand)) {
		forked := rand.New(rand.NewPCG(random.Uint64(), 0))
		tasks.Go(func() { task(ctx, forked) })
	}
	for index, gateway := range c.gateways {
		startTask(func(ctx context.Context, random *rand.Rand) { c.runReader(ctx, random, gateway, index > 0) })
		startTask(c.runPublisher)
	}
	startTask(c.runAdministrator)
	tasks.Go(func() { c.runObserver(ctx) })
	sleepFor(c.ctx, time.Second)
	runProcedure()
	sleepFor(c.ctx, 2*time.Second)
	stopTasks()
	tasks.Wait()
	// The status must describe even a leader that has lost commits, so its number then bounds no snapshot.
	c.history.Snapshots = slices.DeleteFunc(c.history.Snapshots, func(report numberReport) bool {
		return slices.ContainsFunc(c.history.Faults, func(f fault) bool {
			return (f.Name == faultArchiveRolledBack || f.Name == faultRewound) && f.overlaps(report.interval)
		})
	})
	c.readSetting()
	c.recordInvitations()
	c.probeRevocations(c.revokedNames)
	c.recordFinalChanges()
	c.waitForGateways()
	require.NoError(c.t, c.ctx.Err(), "the run did not finish")
	verdict := checkHistory(&c.history)
	for rule, messages := range verdict.violations {
		c.t.Errorf("%d violations of %q:\n%.3000s", len(messages), rule, strings.Join(messages[:min(3, len(messages))], "\n"))
	}
	for _, rule := range []string{ruleLostChange, ruleLostSetting, ruleWrongAnswer, ruleStaleAnswer, ruleRegression, ruleRepeatedID} {
		assert.Positive(c.t, verdict.counts[rule], "cases of %q", rule)
	}
}

// recordFinalChanges gives each change of a restore the author of its job.
func (c *cluster) recordFinalChanges() {
	c.waitUntil("no change is pending", func() bool {
		c.history.FinalChanges = c.parseChanges(c.requireCommand("change list events --limit 0 --json"))
		return !slices.ContainsFunc(c.history.FinalChanges, func(report changeReport) bool { return report.State == statePending })
	})
	for _, a := range c.history.Attempts {
		if j := c.history.Jobs[a.Job-1]; j.Arguments == restoreArguments {
			for _, reports := range [][]changeReport{c.history.FinalChanges, c.history.ChangeReports} {
				for index := range reports {
					if slices.Contains(a.ChangeIDs, reports[index].ID) {
						reports[index].Author = j.getAuthor()
					}
				}
			}
		}
	}
}

func rollBackArchiveAndPutItBack(c *cluster, _ *rand.Rand, _ []*node) {
	outdated := c.copyArchive()
	c.publishCorrection()
	sleepFor(c.ctx, 2*time.Second)
	current := c.restartWithArchive(outdated)
	c.waitUntilStatusContains(rollbackRefusal)
	for _, command := range []string{"config get worker_query_capacity", "dataset list", "chunk list events", "change list"} {
		assert.NotZero(c.t, c.runProgram(c.directory, time.Second, command).ExitStatus, "%s has answered from the outdated archive", command)
	}
	// Whatever is acknowledged now would be lost with the outdated archive.
	sleepFor(c.ctx, time.Second)
	c.restartWithArchive(current)
}

// rewindSchedulers also restores the marks, as a snapshot of each machine's memory does.
func rewindSchedulers(c *cluster, _ *rand.Rand, members []*node) {
	c.killNodes(members...)
	for _, n := range members {
		c.copyDirectory(n.getPath("runtime"), n.getPath("saved-runtime"))
	}
	c.saveDisks(members...)
	c.publishCorrection()
	sleepFor(c.ctx, time.Second)
	c.rollBackDisks(members...)
	for _, n := range members {
		c.checkError(os.Rename(n.getPath("saved-runtime"), n.getPath("runtime")))
	}
	c.startNodes(members...)
}

// runDestructiveCopy starts a copy on a copy of the archive, which deletes the dataset and collects all that it may.
func (c *cluster) runDestructiveCopy() {
	archive, directory := c.copyArchive(), c.t.TempDir()
	members := c.createNodes(roleScheduler, len(c.schedulers))
	defer c.killNodes(members...)
	var peers, addresses []string
	for _, n := range members {
		peers, addresses = append(peers, n.name+"="+n.listenAddress), append(addresses, n.listenAddress)
	}
	for _, n := range members {
		n.directory = filepath.Join(directory, n.name)
		n.arguments = fmt.Sprintf("--credentials credentials --peers %s --origin %s --archive file://%s", strings.Join(peers, ","), c.originURL, archive)
	}
	c.startNodes(members...)
	config := fmt.Appendf(nil, "version: 1\ncredentials: admin\nschedulers: [%s]\n", strings.Join(addresses, ", "))
	c.checkError(os.WriteFile(filepath.Join(c.directory, "pki", "copy.yaml"), config, 0o600))
	const flag = " --config pki/copy.yaml"
	c.requireCommand("recover --as-copy%s", flag)
	c.waitUntilReady(members...)
	// The copy has no workers.
	c.requireCommand("recover%s", flag)
	objects, _ := filepath.Glob(c.origins[0].getPath("disk/data/objects/events/*"))
	assert.NotEmpty(c.t, objects)
	c.requireCommand("dataset delete events%s", flag)
	c.requireCommand("origin gc --older-than 0s --force%s", flag)
	c.publishCorrection()
	for _, path := range objects {
		assert.FileExists(c.t, path, "after the copy's collection")
	}
}

const restoreArguments = "restore cluster.backup --json"

// recordRestore records the restore as a forced job that requests the saved content of every slot.
func (c *cluster) recordRestore(saved savedCluster) {
	j := &job{ID: len(c.history.Jobs) + 1, Kind: jobAtomicImport, Arguments: restoreArguments, Slots: c.getUsedSlots(), IsForced: true, CreatedAt: c.getTime()}
	former := buildModel(&saved.history)
	for slot := j.Slots.From; slot < j.Slots.To; slot++ {
		j.Chunks = append(j.Chunks, former.findWrite(slot, saved.snapshot).content)
	}
	a := attempt{result: c.runCommand(restoreArguments), Job: j.ID}
	require.Zero(c.t, a.ExitStatus, a.Stderr)
	for _, report := range c.parseChanges(a.result) {
		a.ChangeIDs = append(a.ChangeIDs, report.ID)
	}
	require.Len(c.t, a.ChangeIDs, 1)
	c.history.Jobs, c.history.Attempts = append(c.history.Jobs, j), append(c.history.Attempts, a)
	c.recordFinalChanges()
	c.waitForGateways()
}
