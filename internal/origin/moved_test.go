package origin

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMovedPrefixResolvesToTheCurrentOne(t *testing.T) {
	set, err := NewSet(SetConfig{URLs: []string{"https://old.invalid/year=2020/=http://new.invalid:81/data"}})
	require.NoError(t, err)
	resolved, err := set.ResolveURL(t.Context(), "https://old.invalid/year=2020/a/b")
	require.NoError(t, err)
	assert.Equal(t, "http://new.invalid:81/data/a/b", resolved)
	assert.ErrorContains(t, set.CheckURL("https://old.invalid/year=2021/a"), "outside the configured origins")
}
