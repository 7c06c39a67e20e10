package e2e

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

var warningPattern = regexp.MustCompile("warning: .*")

func TestPutWarnsOfLikelyMistakes(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	for _, dataset := range []string{"events", "trades", "pages", "images --format opaque"} {
		w.runCommand("dataset create %s --replicas 1", dataset)
	}
	for _, step := range []struct{ arguments, content, expectedWarning string }{
		{"events --range 0:100", buildRows(0, 100, 0), "^$"},
		{"events --range 0:10 --replace 0:100 --force", buildRows(0, 10, 0), "^$"},
		{"trades --range 0:100", formattest.BuildParquet(t, 0, 100), "^$"},
		{"pages --range 0:100", "<html>", "gets the format opaque"},
		{"images --range 0:100", "GIF89a", "^$"},
	} {
		w.writeFile("content", step.content)
		_, stderr, err := w.tryCommand("chunk put %s content --wait", step.arguments)
		require.NoError(t, err, stderr)
		assert.Regexp(t, step.expectedWarning, warningPattern.FindString(stderr), step.arguments)
	}
}
