//go:build linux

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// schedulerFault gets the leader first in members. It leaves all three running and connected.
type schedulerFault struct {
	name   string
	inject func(c *cluster, random *rand.Rand, members []*node)
}

func (c *cluster) sleepUpTo(random *rand.Rand, limit time.Duration) {
	sleepFor(c.ctx, time.Duration(random.Int64N(int64(limit))))
}

func shuffleElements[T any](random *rand.Rand, values []T) []T {
	values = slices.Clone(values)
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}

func (c *cluster) pauseNode(n *node, duration time.Duration) {
	c.signalNodes(syscall.SIGSTOP, n)
	sleepFor(c.ctx, duration)
	c.signalNodes(syscall.SIGCONT, n)
}

func (c *cluster) holdPartition(rule partition, duration time.Duration) {
	defer c.startPartition(rule)()
	sleepFor(c.ctx, duration)
}

func emptySchedulers(count int) func(*cluster, *rand.Rand, []*node) {
	return func(c *cluster, random *rand.Rand, members []*node) {
		members = shuffleElements(random, members)[:count]
		c.emptyDisks(members...)
		c.startNodes(members...)
	}
}

func rollBackSchedulers(count int) func(*cluster, *rand.Rand, []*node) {
	return func(c *cluster, random *rand.Rand, members []*node) {
		members = shuffleElements(random, members)
		c.saveDisks(members[:count]...)
		c.publishCorrection()
		c.sleepUpTo(random, 2*time.Second)
		c.killNodes(members...)
		c.rollBackDisks(members[:count]...)
		c.startNodes(members[:count]...)
		c.publishCorrection()
		c.startNodes(members[count:]...)
	}
}

// injectRandomSteps breaks the three schedulers independently of each other, without waiting for any recovery.
func injectRandomSteps(c *cluster, random *rand.Rand, members []*node) {
	var group sync.WaitGroup
	end := c.getTime() + 12*time.Second
	for _, n := range members {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() {
			for c.sleepUpTo(random, time.Second); c.getTime() < end && c.ctx.Err() == nil; c.sleepUpTo(random, 4*time.Second) {
				duration := time.Duration(random.Int64N(int64(5 * time.Second)))
				switch random.IntN(6) {
				case 0:
					c.pauseNode(n, duration)
				case 1:
					c.holdPartition(chooseElement(random, []partition{isolateNodes(n.name), isolateFromSchedulers(n.name), separateNodes(n.name, originName)}), duration)
				case 2:
					c.injectNodeFault(n, faultRolledBack)
				default:
					chooseElement(random, []func(...*node){c.killNodes, c.powerOffNodes, c.emptyDisks})(n)
					c.startNodes(n)
				}
			}
		})
	}
	group.Wait()
}

const faultIsolatedLeader, faultKilledLeader, faultTransferredLeader = "isolated-leader-returns", "leader-killed", "leader-transferred"

var schedulerFaults = []schedulerFault{
	{faultKilledLeader, func(c *cluster, _ *rand.Rand, members []*node) {
		c.killNodes(members[0])
		c.publishCorrection()
		c.startNodes(members[0])
	}},
	{"leader-paused", func(c *cluster, _ *rand.Rand, members []*node) { c.pauseNode(members[0], 3*time.Second) }},
	{"leader-isolated", func(c *cluster, _ *rand.Rand, members []*node) {
		c.holdPartition(isolateFromSchedulers(members[0].name), 3*time.Second)
	}},
	{faultTransferredLeader, func(c *cluster, _ *rand.Rand, members []*node) { c.runCommand("leader transfer %s", members[1].name) }},
	{"one-emptied", emptySchedulers(1)},
	{"two-emptied", emptySchedulers(2)},
	{"three-emptied", emptySchedulers(3)},
	{"two-rolled-back", rollBackSchedulers(2)},
	{"three-rolled-back", rollBackSchedulers(3)},
	{"one-lost-one-rebooted", func(c *cluster, random *rand.Rand, members []*node) {
		members = shuffleElements(random, members)
		c.emptyDisks(members[0])
		c.sleepUpTo(random, 2*time.Second)
		c.powerOffNodes(members[1])
		c.startNodes(members[1])
		c.publishCorrection()
		c.startNodes(members[0])
	}},
	{"paused-leader-returns", func(c *cluster, _ *rand.Rand, members []*node) {
		c.signalNodes(syscall.SIGSTOP, members[0])
		c.emptyDisks(members[1:]...)
		c.startNodes(members[1:]...)
		c.publishCorrection()
		c.signalNodes(syscall.SIGCONT, members[0])
	}},
	{faultIsolatedLeader, func(c *cluster, _ *rand.Rand, members []*node) {
		// The leader keeps its clients, a gateway and a minority of the workers, and cannot read the archive.
		isSeparated := isolateNodes(members[0].name, c.gateways[0].name, c.workers[0].name, c.workers[1].name)
		defer c.startPartition(func(sender, receiver string) bool {
			pair := sender + " " + receiver
			return isSeparated(sender, receiver) && strings.Contains(pair, roleScheduler) && !strings.Contains(pair, clientName)
		})()
		c.emptyDisks(members[1:]...)
		c.startNodes(members[1:]...)
		c.publishCorrection()
		sleepFor(c.ctx, graceWindow+time.Second)
	}},
	{"crashes-during-recovery", func(c *cluster, random *rand.Rand, members []*node) {
		c.emptyDisks(members...)
		c.startNodes(members...)
		for range 5 {
			c.sleepUpTo(random, chooseElement(random, []time.Duration{300 * time.Millisecond, 2 * time.Second}))
			crashed := shuffleElements(random, members)[:1+random.IntN(3)]
			chooseElement(random, []func(...*node){c.killNodes, c.powerOffNodes, c.emptyDisks})(crashed...)
			c.startNodes(crashed...)
		}
	}},
	{"two-recoveries", func(c *cluster, random *rand.Rand, members []*node) {
		// Two majorities overlap in members[2], and reach the archive at the same moment.
		defer c.startPartition(separateNodes(members[0].name, members[1].name))()
		emptySchedulers(3)(c, random, members)
		c.sleepUpTo(random, 4*time.Second)
		c.holdPartition(isolateFromSchedulers(originName), 2*time.Second)
		c.sleepUpTo(random, 4*time.Second)
	}},
	{"random-steps", injectRandomSteps},
	{"archive-outage", func(c *cluster, _ *rand.Rand, _ []*node) {
		c.holdPartition(isolateNodes(originName), graceWindow+2*time.Second)
	}},
	{"emptied-during-archive-outage", func(c *cluster, random *rand.Rand, members []*node) {
		// Writes of the former leader reach the archive after its end, possibly during the recovery.
		defer c.startPartition(isolateFromSchedulers(originName))()
		// A deletion needs no upload, so only the archive delays it.
		listing := c.queryGateway(c.gateways[gatewayCount-1], slotRange{0, 1}, true, true)
		c.runJob(c.prepareJob(&job{Kind: jobDelete, Slots: listing.Slots, Base: listing.Snapshot, Arguments: c.formatBase(listing.Snapshot)}), 1500*time.Millisecond)
		emptySchedulers(3)(c, random, members)
		c.sleepUpTo(random, 3*time.Second)
	}},
	{"archive-responses-lost", func(c *cluster, random *rand.Rand, members []*node) {
		defer c.startPartition(func(sender, receiver string) bool { return sender == originName && receiver == members[0].name })()
		sleepFor(c.ctx, time.Second)
		c.killNodes(members[0])
		c.sleepUpTo(random, time.Second)
		c.startNodes(members[0])
	}},
	{"power-loss-and-three-emptied", func(c *cluster, _ *rand.Rand, members []*node) {
		c.powerOffNodes(slices.Concat(members, c.origins)...)
		c.emptyDisks(members...)
		sleepFor(c.ctx, graceWindow+time.Second)
		c.startNodes(slices.Concat(members, c.origins)...)
	}},
}

func (c *cluster) recordFault(name, target string, inject func()) {
	if c.ctx.Err() != nil {
		return
	}
	start := c.getTime()
	inject()
	appendRecord(c, &c.history.Faults, fault{interval{start, c.getTime()}, name, target})
	c.t.Logf("from %.1f s to %.1f s: %s %s", start.Seconds(), c.getTime().Seconds(), target, name)
}

func (c *cluster) waitForSchedulers() {
	c.waitForStatus("every scheduler is safe to restart", func(status clusterStatus) bool {
		safeCount := 0
		for _, scheduler := range status.Schedulers {
			if scheduler.SafeToRestart {
				safeCount++
			}
		}
		return safeCount == len(c.schedulers)
	})
}

// waitForGateways returns once each gateway has given a current answer from the leader's snapshot or a later one.
func (c *cluster) waitForGateways() {
	snapshot := c.waitForStatus("a snapshot exists", func(status clusterStatus) bool { return status.Snapshot > 0 }).Snapshot
	for _, gateway := range c.gateways {
		c.waitUntil(fmt.Sprintf("%s serves snapshot %d", gateway.name, snapshot), func() bool {
			answer := c.queryGateway(gateway, c.getUsedSlots(), true, false)
			return answer.Failure == "" && answer.Snapshot >= snapshot
		})
	}
}

func (c *cluster) injectSchedulerFault(random *rand.Rand, f schedulerFault) {
	leader, members := c.findLeader(), shuffleElements(random, c.schedulers)
	index := max(0, slices.IndexFunc(members, func(n *node) bool { return n.name == leader }))
	members[0], members[index] = members[index], members[0]
	c.recordFault(f.name, roleScheduler, func() {
		f.inject(c, random, members)
		c.publishCorrection()
		c.waitForSchedulers()
	})
}

const faultKilled, faultPaused, faultIsolated, faultEmptied, faultRolledBack = "killed", "paused", "isolated", "emptied", "rolled-back"

// faultWithoutSchedulers leaves a node its connections to all other roles.
const faultWithoutSchedulers = "without-schedulers"

// faultWithoutWorkers leaves a gateway only detours.
const faultWithoutWorkers = "without-workers"

// faultDead outlasts repair_delay. faultDrained is cancelled before the retention ends, and excuses no failure.
const faultDead, faultDrained, faultBrokenEngine, faultCorrupted = "dead", "drained", "broken-engine", "corrupted"

// faultForging alters a worker's answers, and faultDamaged the stored snapshot of a gateway.
const faultForging, faultDamaged = "forging", "damaged"

// runNodeFaults breaks one of nodes at a time, or -holders, so that each chunk keeps a reachable replica.
func (c *cluster) runNodeFaults(ctx context.Context, random *rand.Rand, nodes []*node) {
	roleFaults := map[string][]string{roleWorker: {faultDead, faultDrained, faultBrokenEngine, faultCorrupted}, roleGateway: {faultWithoutWorkers}}[nodes[0].role]
	names := shuffleElements(random, append(roleFaults, faultKilled, faultPaused, faultIsolated, faultEmptied, faultRolledBack))
	names = slices.Insert(names, 0, faultWithoutSchedulers)
	if c.hasRewrites {
		names = slices.Insert(names, 0, map[string]string{roleWorker: faultForging, roleGateway: faultDamaged}[nodes[0].role])
		copy(names[1:], shuffleElements(random, names[1:]))
	}
	for index := 0; sleepFor(ctx, 2*time.Second); index++ {
		targets, name := []*node{chooseElement(random, nodes)}, names[index%len(names)]
		if c.hasRewrites && nodes[0].role == roleWorker {
			targets = findNewestHolders(nodes, *holderCount)
		}
		var group sync.WaitGroup
		for _, n := range targets {
			group.Go(func() {
				c.recordFault(name, n.name, func() {
					c.injectNodeFault(n, name)
					c.waitUntilReady(n)
				})
			})
		}
		group.Wait()
		if nodes[0].role == roleWorker {
			sleepFor(ctx, time.Second)
			c.waitForStatus("every chunk has its floor", func(status clusterStatus) bool {
				return status.ChunksBelowFloor == 0 && status.AliveWorkers == len(c.workers)
			})
			for _, worker := range nodes {
				c.scanDisk(worker)
			}
		}
	}
}

func (c *cluster) injectNodeFault(n *node, name string) {
	switch name {
	case faultWithoutSchedulers:
		c.holdPartition(isolateFromSchedulers(n.name), 2*graceWindow)
	case faultIsolated:
		c.holdPartition(isolateNodes(n.name), 2*time.Second)
	case faultPaused:
		c.pauseNode(n, graceWindow+time.Second)
	case faultKilled:
		c.killNodes(n)
		sleepFor(c.ctx, time.Second)
		c.startNodes(n)
	case faultDead:
		c.killNodes(n)
		sleepFor(c.ctx, repairDelay+2*time.Second)
		c.startNodes(n)
	case faultCorrupted:
		c.corruptChunks(n)
		// A scrub finds the copies that nobody reads.
		sleepFor(c.ctx, graceWindow)
	case faultDrained:
		c.requireCommand("node drain %s", n.name)
		sleepFor(c.ctx, 3*time.Second)
		c.requireCommand("node undrain %s", n.name)
	case faultWithoutWorkers:
		defer c.startPartition(isolateFromRole(n.name, roleWorker))()
		sleepFor(c.ctx, graceWindow)
		c.waitUntil(n.name+" reads by a detour", func() bool {
			return c.queryGateway(n, slotRange{0, 1}, false, true).Failure == ""
		})
	case faultBrokenEngine:
		defer n.breakEngine()()
		sleepFor(c.ctx, graceWindow)
	case faultForging:
		defer n.breakEngine()()
		c.forgeAnswers(n, 2*graceWindow)
	case faultDamaged:
		c.killNodes(n)
		c.damageFile(n.getPath("disk/data/snapshot"))
		c.startNodes(n)
	case faultEmptied:
		c.emptyDisks(n)
		c.startNodes(n)
	case faultRolledBack:
		c.saveDisks(n)
		sleepFor(c.ctx, 3*time.Second)
		c.rollBackDisks(n)
		c.startNodes(n)
	}
}
