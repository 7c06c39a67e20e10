package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRetainedPartIsHeldForOtherContents(t *testing.T) {
	f, version, workers := newVisibleParts(t)
	digest := version.Parts()[0].SHA256()
	f.AddVisible(0, 9, 30, workers[3:]...)
	other := f.Put(f.NewChunkWithParts(20, 29, 30, 3)).Adds()[0]
	assert.True(t, f.IsHeldForOtherContents(digest, other))
	assert.False(t, f.IsHeldForOtherContents(digest, version))
	assert.False(t, f.IsHeldForOtherContents([32]byte(other.PartSpecs()[0].GetSha256()), other))
}
