package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var faultSeedCount = flag.Int("fault-seeds", 6, "number of seeds of TestAcknowledgedEntriesSurviveRandomFaults")

// A seed fixes the random choices, but not Raft's timers or the goroutine schedule.
func TestAcknowledgedEntriesSurviveRandomFaults(t *testing.T) { runRandomFaults(t, false) }

func TestAcknowledgedEntriesSurviveRandomFaultsWithMarks(t *testing.T) { runRandomFaults(t, true) }

func runRandomFaults(t *testing.T, hasMarks bool) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *testCluster) {
				run := &faultRun{testCluster: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), oldDisks: map[string][]string{}}
				c.configure = func(config *Config) { config.CheckpointEntryCount = 8 + 16*(seed%3) }
				if hasMarks {
					c.markDirectory = c.t.TempDir()
				}
				c.startAll()
				for range 80 {
					run.injectFault()
					run.generateLoad()
				}
				run.verify()
			})
		})
	}
}

type faultRun struct {
	*testCluster
	random   *rand.Rand
	oldDisks map[string][]string
	// damaged names the node that lost data and has not been ready since. There is at most one.
	damaged        string
	diskFaultCount int
	futures        []*Future
}

func (r *faultRun) pickName() string {
	if leader := r.findLeader(testNames...); leader != nil && r.random.IntN(3) == 0 {
		return leader.name
	}
	return testNames[r.random.IntN(len(testNames))]
}

func (r *faultRun) injectFault() {
	if process := r.processes[r.damaged]; process != nil && process.IsReady() {
		r.damaged = ""
	}
	name := r.pickName()
	switch r.random.IntN(12) {
	case 0:
		r.stop(name)
		r.oldDisks[name] = append(r.oldDisks[name], r.copyDisk(name))
	case 1:
		r.stop(name)
		r.start(name)
	case 2, 3:
		r.damageDisk(name)
	case 4:
		r.network.isolate(name)
	case 5, 6:
		r.network.cutLink(name, r.pickName())
	case 7:
		r.network.setRoundTrip(time.Duration(r.random.IntN(80)) * time.Millisecond)
		if leader := r.findLeader(testNames...); leader != nil {
			// The transfer may fail under the other faults.
			_ = leader.TransferLeadership(r.t.Context(), name)
		}
	default:
		r.repair()
	}
}

func (r *faultRun) damageDisk(name string) {
	if r.damaged != "" && r.damaged != name {
		return
	}
	r.stop(name)
	r.damaged = name
	r.diskFaultCount++
	r.oldDisks[name] = append(r.oldDisks[name], r.copyDisk(name))
	if r.random.IntN(3) == 0 {
		r.restoreDisk(name, r.t.TempDir())
	} else {
		r.restoreDisk(name, r.oldDisks[name][r.random.IntN(len(r.oldDisks[name]))])
	}
	r.start(name)
}

func (r *faultRun) repair() {
	r.network.healAll()
	for _, name := range testNames {
		if r.processes[name] == nil {
			r.start(name)
		}
	}
}

// generateLoad proposes on every node that believes that it leads.
func (r *faultRun) generateLoad() {
	for range r.random.IntN(8) {
		for _, process := range r.processes {
			if r.getLeadership(process).IsLeader {
				r.futures = append(r.futures, process.Propose(fmt.Append(nil, len(r.futures))))
			}
		}
		time.Sleep(time.Duration(r.random.IntN(300)) * time.Millisecond)
	}
}

func (r *faultRun) verify() {
	r.repair()
	r.waitUntilReady(testNames...)
	time.Sleep(settleTime)
	leader := r.waitForLeader(testNames...)
	r.commit(leader, "final")
	commands := leader.machine.getCommands()
	r.requireCommands(commands...)
	require.Len(r.t, slices.Compact(slices.Sorted(slices.Values(commands))), len(commands), "a command was applied twice")

	acknowledgedCount := 0
	for number, future := range r.futures {
		if index, err := future.Wait(r.t.Context()); err == nil {
			require.Equal(r.t, fmt.Sprint(number), commands[index.(int)])
			acknowledgedCount++
		}
	}
	require.Positive(r.t, acknowledgedCount)
	r.t.Logf("%d of %d proposals acknowledged, %d disk faults, last term %d", acknowledgedCount, len(r.futures), r.diskFaultCount, r.getLeadership(leader).Term)
}
