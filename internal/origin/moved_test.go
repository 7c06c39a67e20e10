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

func TestLongestPrefixWinsInEitherOrder(t *testing.T) {
	const outer, inner = "https://origin.invalid/", "https://origin.invalid/v1/"
	for former, current := range map[string]string{inner: outer, outer: inner} {
		for _, urls := range [][]string{{current, former + "=" + current}, {former + "=" + current, current}} {
			set, err := NewSet(SetConfig{URLs: urls})
			require.NoError(t, err)
			for _, prefix := range []string{former, current} {
				resolved, err := set.ResolveURL(t.Context(), prefix+"a")
				require.NoError(t, err)
				assert.Equal(t, current+"a", resolved, urls)
			}
		}
	}
}
