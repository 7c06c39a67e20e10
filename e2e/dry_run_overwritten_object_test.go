package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestDryRunRefusesACorrectionThatLosesTheRowsOfAnOverwrittenObject(t *testing.T) {
	testenv.ExpectFailure(t, "dry run: the import adds 1 chunk")
	c := overwriteWithFewerRows(t, true)
	assert.Contains(t, c.runFailingCommand("chunk import events manifest.jsonl --force --dry-run"), "--allow-shrink")
}
