package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "github.com/fathom-archive/chunksched/internal/cli" // It makes the test cache depend on the nodes' code.
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

const scenarioDirectory = "../../../scenarios/"

func TestLocalRehearsalInjectsItsFaultsAndChecksEveryAnswer(t *testing.T) {
	testenv.RequireTunnels(t)
	directory, results := t.TempDir(), t.TempDir()
	command := exec.CommandContext(t.Context(), testenv.BuildProgram(t, "internal/lab/fullsize"), "local",
		scenarioDirectory+"fleet/rehearsal.yaml", results, "--binary", testenv.BuildProgram(t, "cmd/chunksched"))
	command.Env = append(os.Environ(), "TMPDIR="+directory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Equal(t, 2, strings.Count(string(output), "pause_workers at 6s: worker-"))
	for _, expected := range []string{
		"crash_schedulers at 6s: ", `edit of large: .*\(1 samples\)`, "stolen cores: ",
		`2 of 2 shares: \d{4} queries, 0 wrong, [1-9]\d* failed \(0 avoidable\)`,
	} {
		assert.Regexp(t, expected, string(output))
	}
	entries, err := os.ReadDir(directory)
	assert.NoError(t, err)
	assert.Empty(t, entries)

	var summary strings.Builder
	require.NoError(t, summarizeResults(&summary, results, []string{"3s-10s"}))
	assert.Contains(t, summary.String(), "edit of large")
	assert.NotContains(t, summary.String(), "rewrite of large")
}

func TestFathomIsSpreadOverItsHostsAndLosesATenthOfItsWorkers(t *testing.T) {
	hosts := "bench america 192.0.2.1 # and a comment\r\n"
	for siteIndex, site := range []string{"america", "europe", "asia"} {
		hosts += fmt.Sprintf("scheduler %s 192.0.2.%d\ngateway %[1]s 192.0.2.%[2]d\n", site, 2+siteIndex)
		for index := range 14 {
			hosts += fmt.Sprintf("worker %s 198.51.100.%d\n", site, 14*siteIndex+index)
		}
	}
	k, err := newKit(t.TempDir(), scenarioDirectory+"fleet/fathom.yaml", []byte(hosts))
	require.NoError(t, err)
	addresses := map[string]bool{}
	for _, node := range k.ListNodes() {
		addresses[node.GetAddress()], addresses[node.GetMetricsAddress()] = true, true
	}
	assert.Len(t, addresses, 2*(3+300+2016))
	assert.Len(t, (&hostRun{address: "198.51.100.20"}).selectOwn(k.Workers), 48)
	rates := listRates(k.Scenario)
	assert.Equal(t, []int{40_000, 80_000, 125_000}, []int{rates[65], rates[66], rates[len(rates)-1]})

	path := filepath.Join(t.TempDir(), faultsFile)
	require.NoError(t, k.writeFaults(path, time.Now()))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.InEpsilon(t, 200, strings.Count(string(text), `"node":"worker-`), 0.1)
}

func TestInvalidKitsAreRefused(t *testing.T) {
	const benchHost = "bench east 192.0.2.1\n"
	for _, test := range []struct{ scenario, hosts, expected string }{
		{"fleet/rehearsal", benchHost + "relay east 192.0.2.2", "line 2: expected ROLE SITE ADDRESS"},
		{"fleet/rehearsal", "bench north 192.0.2.1", "line 1: expected a site"},
		{"fleet/rehearsal", "", "expected one host"},
		{"fleet/rehearsal", benchHost, `no host has the role scheduler at site "east"`},
		{"fathom", benchHost, "not supported on separate hosts"},
	} {
		_, err := newKit(t.TempDir(), scenarioDirectory+test.scenario+".yaml", []byte(test.hosts))
		assert.ErrorContains(t, err, test.expected)
	}
}
