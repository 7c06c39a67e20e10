package bench

import (
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// This file keeps a large fleet's workers off the cores of the gateways, as separate machines would be. Otherwise
// the kernel runs a woken worker on the core of the gateway that has woken it, and that gateway waits
// while other cores are idle (journal/fleet-placement.md).

const (
	// A smaller machine, or one with fewer workers for each core, is not partitioned.
	minPartitionedCoreCount, minWorkersPerCore = 8, 16
	// workerCoreShare is the workers' share of the CPU time of a fleet that is saturated by short queries.
	workerCoreShare = 0.44
)

// corePartition assigns the cores to the roles. The zero value restricts no node.
type corePartition struct {
	workerCores, otherCores []int
	assignedWorkerCount     atomic.Int64
}

// partitionCores needs the programs of util-linux.
func partitionCores(cores []int, workerCount int) *corePartition {
	_, tasksetErr := exec.LookPath("taskset")
	_, chrtErr := exec.LookPath("chrt")
	if tasksetErr != nil || chrtErr != nil || len(cores) < minPartitionedCoreCount || workerCount < minWorkersPerCore*len(cores) {
		return new(corePartition)
	}
	boundary := int(workerCoreShare*float64(len(cores)) + 0.5)
	return &corePartition{workerCores: cores[:boundary], otherCores: cores[boundary:]}
}

func (p *corePartition) isActive() bool { return p.workerCores != nil }

// buildCommandPrefix gives each worker one core, and SCHED_BATCH, under which a thread that wakes up does not preempt another.
func (p *corePartition) buildCommandPrefix(role localcluster.Role) []string {
	switch {
	case !p.isActive():
		return nil
	case role == localcluster.RoleWorker:
		index := int(p.assignedWorkerCount.Add(1)) % len(p.workerCores)
		return slices.Concat(buildTasksetPrefix(p.workerCores[index:index+1]), []string{"chrt", "--batch", "0"})
	}
	return buildTasksetPrefix(p.otherCores)
}

func buildTasksetPrefix(cores []int) []string {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return []string{"taskset", "--cpu-list", strings.Join(numbers, ",")}
}
