package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// archivedCluster has an archive in memory, which holds the commands that the test has acknowledged.
type archivedCluster struct {
	*testCluster
	archiveMutex sync.Mutex
	seal         *Seal
	archived     []string
	// readError fails every read, and sealError is returned by a recovery after its seal.
	readError, sealError error
}

func runArchivedCluster(t *testing.T, test func(c *archivedCluster, leader, first, second string)) {
	runCluster(t, func(_ *testing.T, base *testCluster) {
		c := &archivedCluster{testCluster: base}
		// Each history starts its terms again.
		c.history, c.configure = nil, func(config *Config) { config.ReadSeal, config.Recover = c.readSeal, c.recoverFromArchive }
		leader, first, second := c.startAllWithMarks()
		c.updateArchive(func() { c.seal, c.archived = &Seal{}, []string{"first"} })
		test(c, leader.name, first, second)
	})
}

func (c *archivedCluster) updateArchive(change func()) {
	c.archiveMutex.Lock()
	defer c.archiveMutex.Unlock()
	change()
}

func (c *archivedCluster) readSeal(context.Context) (seal *Seal, err error) {
	c.updateArchive(func() { seal, err = c.seal, c.readError })
	return seal, err
}

func (c *archivedCluster) getEpoch() uint64 {
	seal, _ := c.readSeal(c.t.Context())
	return getHistoryEpoch(seal.HistoryID)
}

func (c *archivedCluster) recoverFromArchive(_ context.Context, recovery *Recovery) error {
	c.archiveMutex.Lock()
	defer c.archiveMutex.Unlock()
	disk := &testMachine{}
	if err := recovery.ReplayDisk(disk); err != nil {
		return err
	}
	if len(disk.getCommands()) > len(c.archived) {
		c.archived = disk.getCommands()
	}
	historyID, err := recovery.StageHistory(getHistoryEpoch(c.seal.HistoryID)+1, testCheckpoint(c.archived))
	c.seal = &Seal{HistoryID: historyID, FounderIDs: recovery.FounderIDs}
	return errors.Join(err, c.sealError)
}

// runFor opens each node again that a seal has stopped, as a scheduler does.
func (c *archivedCluster) runFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for name, process := range c.processes {
			if len(process.Failed()) > 0 {
				var sealed *SealedError
				require.ErrorAs(c.t, <-process.Failed(), &sealed)
				c.stop(name)
				config := c.buildConfig(name)
				config.FoundedHistoryID = sealed.FoundedHistoryID
				c.processes[name] = c.startProcess(config)
			}
		}
	}
}

func (c *archivedCluster) requireRecovery(expectedEpoch uint64, expected ...string) {
	c.t.Helper()
	c.runFor(4 * settleTime)
	c.commit(c.waitForLeader(testNames...), "last")
	c.requireCommands(append(expected, "last")...)
	require.Equal(c.t, expectedEpoch, c.getEpoch())
}

func (c *archivedCluster) restartEmpty(names ...string) {
	c.stop(names...)
	for _, name := range names {
		c.wipeDisk(name)
	}
	c.start(names...)
}

func (c *archivedCluster) restartMachines(names ...string) {
	for _, name := range names {
		c.reboot(name)
	}
	c.start(names...)
}

func TestOnlyAMajorityWithoutProofRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		expectedEpoch uint64
		injectFault   func(c *archivedCluster, leader, first, second string)
	}{
		"three process restarts": {0, func(c *archivedCluster, _, _, _ string) { c.stop(testNames...); c.start(testNames...) }},
		"one empty disk":         {0, func(c *archivedCluster, leader, _, _ string) { c.restartEmpty(leader) }},
		"a loss and a restart":   {0, func(c *archivedCluster, leader, first, _ string) { c.stop(leader, first); c.start(first) }},
		"a rolling reboot": {0, func(c *archivedCluster, _, _, _ string) {
			for _, name := range testNames {
				c.restartMachines(name)
				c.waitUntilReady(testNames...)
			}
		}},
		"a reboot behind a failed link": {0, func(c *archivedCluster, leader, first, _ string) {
			c.network.cutLink(first, leader)
			c.restartMachines(first)
			c.runFor(4 * settleTime)
			c.network.healAll()
		}},
		"two reboots":         {1, func(c *archivedCluster, _, first, second string) { c.restartMachines(first, second) }},
		"three reboots":       {1, func(c *archivedCluster, _, _, _ string) { c.restartMachines(testNames...) }},
		"two empty disks":     {1, func(c *archivedCluster, leader, first, _ string) { c.restartEmpty(leader, first) }},
		"three empty disks":   {1, func(c *archivedCluster, _, _, _ string) { c.restartEmpty(testNames...) }},
		"a loss and a reboot": {1, func(c *archivedCluster, leader, first, _ string) { c.stop(leader); c.restartMachines(first) }},
		"two majorities that share a member": {1, func(c *archivedCluster, leader, first, _ string) {
			c.network.cutLink(first, leader)
			c.network.cutLink(leader, first)
			c.restartEmpty(testNames...)
			c.runFor(4 * settleTime)
			c.network.healAll()
		}},
		"a seal with an unknown outcome": {1, func(c *archivedCluster, _, _, _ string) {
			c.updateArchive(func() { c.sealError = errors.New("timeout") })
			c.restartEmpty(testNames...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, leader, first, second string) {
				test.injectFault(c, leader, first, second)
				c.requireRecovery(test.expectedEpoch, "first")
			})
		})
	}
}

func TestRecoveryKeepsTheNewestDisk(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, first, lagging string) {
		c.commitWithout(c.processes[leader], lagging)
		c.wipeDisk(leader)
		c.reboot(lagging)
		c.start(leader, first, lagging)
		c.requireRecovery(1, "first", "second")
	})
}

func TestFormerLeaderSetsItsLogAside(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, first, second string) {
		c.commit(c.processes[leader], "unarchived")
		c.stop(leader)
		c.restartEmpty(first, second)
		c.requireRecovery(1, "first")
		c.start(leader)
		c.requireRecovery(1, "first", "last")
		require.FileExists(c.t, filepath.Join(c.directories[leader], supersededDirectoryName, logFileName))
	})
}

func TestEmptyDisksWaitForAnUnreachableArchive(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, _, _ string) {
		c.updateArchive(func() { c.readError = errors.New("connection refused") })
		c.restartEmpty(testNames...)
		c.requireNoLeader(testNames...)
		require.Contains(c.t, c.processes[leader].DescribeProblem(), "connection refused")
		c.updateArchive(func() { c.readError = nil })
		c.requireRecovery(1, "first")
	})
}

func TestVouchReplacesAnUnreachableArchive(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, first, _ string) {
		c.updateArchive(func() { c.readError = errors.New("connection refused") })
		c.restartMachines(testNames...)
		c.requireNoLeader(testNames...)
		for _, name := range []string{leader, first} {
			require.NoError(c.t, VouchForDisk(c.t.Context(), c.directories[name]))
		}
		c.requireRecovery(0, "first")
	})
}

func TestCrashAtEachStepOfAHistoryChangeLosesNothing(t *testing.T) {
	for renameCount := range 4 {
		t.Run(fmt.Sprint(renameCount), func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
				c.restartMachines(testNames...)
				for _, name := range testNames {
					var sealed *SealedError
					require.ErrorAs(c.t, <-c.processes[name].Failed(), &sealed)
					c.stop(name)
					root, err := os.OpenRoot(c.directories[name])
					require.NoError(c.t, errors.Join(err, root.Mkdir(supersededDirectoryName, 0o700)))
					paths := []string{"raft.db", "superseded/raft.db", "snapshots", "superseded/snapshots", stagedPrefix + sealed.HistoryID + "/snapshots", "snapshots"}
					for pair := range slices.Chunk(paths[:2*renameCount], 2) {
						require.NoError(c.t, root.Rename(pair[0], pair[1]))
					}
					require.NoError(c.t, root.Close())
				}
				// No process is a founder any more.
				c.start(testNames...)
				c.requireRecovery(2, "first")
			})
		})
	}
}

func TestFoundersWithoutTheFirstCheckpointRecoverAgain(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
		c.changeMembers(func(config *Config) {
			config.Recover = func(ctx context.Context, recovery *Recovery) error {
				// No staged copy reaches the other members.
				cancelled, cancel := context.WithCancel(ctx)
				cancel()
				recovery.copyContext = cancelled
				return c.recoverFromArchive(ctx, recovery)
			}
		})
		c.restartEmpty(testNames...)
		// Of equal disks, the lowest name recovers.
		require.Error(c.t, <-c.processes["a"].Failed())
		c.stop("a")
		c.requireRecovery(2, "first")
	})
}

func TestNomineeThatCannotUseTheArchiveGivesWay(t *testing.T) {
	failure := errors.New("access denied")
	for name, breakMember := range map[string]func(*Config){
		"read":  func(config *Config) { config.ReadSeal = func(context.Context) (*Seal, error) { return nil, failure } },
		"write": func(config *Config) { config.Recover = func(context.Context, *Recovery) error { return failure } },
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
				configure := c.configure
				c.configure = func(config *Config) {
					if configure(config); config.Name == "a" {
						breakMember(config)
					}
				}
				c.restartEmpty(testNames...)
				c.requireRecovery(1, "first")
			})
		})
	}
}

func TestDiskThatNeverKnewTheArchiveKeepsItsLog(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, _, _ string) {
		c.updateArchive(func() { c.seal = &Seal{HistoryID: "epoch-1-outdated"} })
		c.changeMembers(func(config *Config) {
			config.CheckDisk = func(context.Context, *Recovery) error { return errors.New("the disk may be newer") }
		})
		c.stop(testNames...)
		c.start(testNames...)
		c.commit(c.waitForLeader(testNames...), "second")
		c.requireCommands("first", "second")
		c.restartMachines(testNames...)
		c.requireNoLeader(testNames...)
		require.Contains(c.t, c.processes[leader].DescribeProblem(), "may be newer")
	})
}
