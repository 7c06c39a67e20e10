package consensus

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// changeMembers applies change to the configuration of each later start.
func (c *archivedCluster) changeMembers(change func(config *Config)) {
	configure := c.configure
	c.configure = func(config *Config) {
		configure(config)
		config.CheckDisk = func(context.Context, *Recovery) error { return nil }
		change(config)
	}
}

func TestOneObjectionPreventsEveryRecovery(t *testing.T) {
	for _, objector := range testNames {
		t.Run(objector, func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
				var isRepaired atomic.Bool
				checkDisk := func(context.Context, *Recovery) error {
					if isRepaired.Load() {
						return nil
					}
					return errors.New("the disk knows a longer archive")
				}
				c.changeMembers(func(config *Config) {
					if config.Name != objector {
						return
					}
					config.CheckDisk, config.Recover = checkDisk, func(ctx context.Context, recovery *Recovery) error {
						if err := checkDisk(ctx, recovery); err != nil {
							return err
						}
						return c.recoverFromArchive(ctx, recovery)
					}
				})
				c.restartMachines(testNames...)
				c.runFor(12 * settleTime)
				require.Zero(c.t, c.getEpoch())
				require.Contains(c.t, c.processes[objector].DescribeProblem(), "a longer archive")
				isRepaired.Store(true)
				c.requireRecovery(1, "first")
			})
		})
	}
}

func TestMembersThatReadDifferentArchivesSealNone(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, leader, first, second string) {
		c.changeMembers(func(config *Config) {
			config.ReadSeal = func(context.Context) (*Seal, error) { return &Seal{URL: config.Name, HeadID: config.Name}, nil }
		})
		c.stop(leader)
		c.restartEmpty(first, second)
		c.runFor(8 * settleTime)
		require.Zero(c.t, c.getEpoch())
		require.Contains(c.t, c.processes[first].DescribeProblem()+c.processes[second].DescribeProblem(), "the same --archive")
	})
}

func TestPendingVerdictDelaysARecoveryOnlyIfItsDiskKnowsMore(t *testing.T) {
	for name, test := range map[string]struct {
		pending    nodeStatus
		hasConsent bool
	}{
		"equal disk":    {nodeStatus{Last: position{Term: 2, Index: 9}}, true},
		"older disk":    {nodeStatus{Last: position{Term: 2, Index: 8}}, true},
		"newer disk":    {nodeStatus{Last: position{Term: 2, Index: 10}}, false},
		"other history": {nodeStatus{HistoryID: "epoch-1-a"}, false},
	} {
		test.pending.Name, test.pending.Verdict = "slow", diskVerdict{IsPending: true}
		statuses := []*nodeStatus{{Name: "nominee"}, {Name: "supporter", Last: position{Term: 2, Index: 9}}, &test.pending}
		hasConsent, err := checkConsent("nominee", &Seal{}, statuses)
		require.NoError(t, err)
		require.Equal(t, test.hasConsent, hasConsent, name)
	}
}

func TestMemberFollowsNoSealThatChangesDuringTheDiskCheck(t *testing.T) {
	for name, test := range map[string]struct {
		seal      *Seal
		readError error
	}{
		"an archive without that seal": {seal: &Seal{}},
		"no archive":                   {},
		"an unreadable archive":        {readError: errors.New("timeout")},
	} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
				var checkCount atomic.Int32
				c.stop(testNames...)
				c.updateArchive(func() { c.seal = &Seal{HistoryID: "epoch-1-source"} })
				c.changeMembers(func(config *Config) {
					config.CheckDisk = func(context.Context, *Recovery) error {
						checkCount.Add(1)
						c.updateArchive(func() { c.seal, c.readError = test.seal, test.readError })
						return nil
					}
				})
				c.start(testNames...)
				c.runFor(4 * settleTime)
				require.NotZero(c.t, checkCount.Load())
				for _, name := range testNames {
					require.Empty(c.t, c.processes[name].GetSealedHistoryID(), name)
				}
				c.commit(c.waitForLeader(testNames...), "second")
				c.requireCommands("first", "second")
			})
		})
	}
}
