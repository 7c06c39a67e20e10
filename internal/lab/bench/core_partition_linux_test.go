package bench

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

func TestOnlyALargeFleetPartitionsTheCores(t *testing.T) {
	worker, gateway := localcluster.RoleWorker, localcluster.RoleGateway
	cores := []int{2, 3, 4, 5, 10, 11, 12, 13}
	assert.Empty(t, partitionCores(cores, 127).buildCommandPrefix(worker))
	assert.Empty(t, partitionCores(cores[:4], 1000).buildCommandPrefix(worker))

	partition := partitionCores(cores, 128)
	assert.Equal(t, []string{"taskset", "--cpu-list", "10,11,12,13"}, partition.buildCommandPrefix(gateway))
	workerCounts := map[string]int{}
	for range 128 {
		workerCounts[partition.buildCommandPrefix(worker)[2]]++
	}
	assert.Equal(t, map[string]int{"2": 32, "3": 32, "4": 32, "5": 32}, workerCounts)

	t.Setenv("PATH", t.TempDir())
	assert.Empty(t, partitionCores(cores, 128).buildCommandPrefix(worker))
}

func TestWorkerPrefixSetsTheCoreAndThePolicy(t *testing.T) {
	cores := listCores()
	partition := corePartition{workerCores: cores[len(cores)-1:]}
	prefix := partition.buildCommandPrefix(localcluster.RoleWorker)
	output, err := exec.CommandContext(t.Context(), prefix[0], append(prefix[1:], "sh", "-c", "cat /proc/self/status; chrt --pid $$")...).Output()
	require.NoError(t, err)
	assert.Contains(t, string(output), fmt.Sprintf("Cpus_allowed_list:\t%d\n", partition.workerCores[0]))
	assert.Contains(t, string(output), "SCHED_BATCH")
}
