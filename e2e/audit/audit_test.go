package audit

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	// The import makes go test discard cached results when the binary changes.
	_ "github.com/fathom-archive/chunksched/internal/cli"
)

var (
	firstSeed  = flag.Uint64("seed", 1, "the first seed")
	seedCount  = flag.Uint64("seeds", 1, "the number of consecutive seeds; -parallel limits how many run at once")
	roundCount = flag.Int("rounds", 1, "how often each seed injects every kind of fault")
	binaryFlag = flag.String("binary", "", "the absolute path of a chunksched to audit, instead of building this checkout")
	binaryPath string
)

func prepareBinary(t *testing.T) {
	binaryPath = *binaryFlag
	if binaryPath != "" {
		return
	}
	binaryPath = filepath.Join(t.TempDir(), "chunksched")
	output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/chunksched").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	prepareBinary(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			auditRandomFaults(t, seed)
		})
		t.Run(fmt.Sprint("fleet ", seed), func(t *testing.T) {
			t.Parallel()
			auditFleetLifecycle(t, seed)
		})
	}
}

// saveHistory writes the record of a finished run to the artifacts, and returns its encoding.
func saveHistory(t *testing.T, h *history) []byte {
	encoded, err := json.Marshal(h)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "history.json"), encoded, 0o644))
	require.False(t, t.Failed(), "the run did not finish")
	return encoded
}

func reportViolations(t *testing.T, result *checker) {
	h := result.history
	t.Logf("%d submissions, %d reads, %d faults, %d damaged copies; checked: %v", len(h.Submissions), len(h.Reads), len(h.Faults), len(h.Damaged), result.counts)
	for rule, messages := range result.violations {
		t.Errorf("%d violations of %q, the first: %.1500s", len(messages), rule, messages[0])
	}
}

func auditRandomFaults(t *testing.T, seed uint64) {
	h := recordRun(t, seed, *roundCount)
	encoded, result := saveHistory(t, h), checkHistory(h)
	reportViolations(t, result)
	expectedCases := []string{"refused reruns", "read rows complete", "read listing complete", "read bytes complete", "stale header", "P1 refusal", "P13 lease", "P1 files", "P3 files"}
	for _, style := range rawStyles {
		expectedCases = append(expectedCases, "style "+style)
	}
	for _, name := range expectedCases {
		assert.Positive(t, result.counts[name], "the run has no case of %q", name)
	}
	if !t.Failed() {
		requireMutationsAreDetected(t, shortenHistory(t, encoded, 50, readRows, readListing, readBytes), mutations, checkHistory)
	}
}
