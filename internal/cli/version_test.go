package cli

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReleaseVersionIsTheNewestInTheChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	assert.Equal(t, "## "+releaseVersion, string(regexp.MustCompile(`(?m)^## \S+`).Find(changelog)))
}

func TestVersionNamesTheStampedCommit(t *testing.T) {
	revision := debug.BuildSetting{Key: "vcs.revision", Value: "1a2b3c4d5e6f"}
	assert.Equal(t, releaseVersion, formatVersion(nil))
	assert.Equal(t, releaseVersion+"+1a2b3c4", formatVersion([]debug.BuildSetting{revision, {Key: "vcs.modified", Value: "false"}}))
	assert.Equal(t, releaseVersion+"+1a2b3c4.dirty", formatVersion([]debug.BuildSetting{revision, {Key: "vcs.modified", Value: "true"}}))
}
