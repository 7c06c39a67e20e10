package origin_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
)

func TestChainedMovesResolveToTheLastLocation(t *testing.T) {
	for origins, expected := range map[string]string{
		"http://c http://b=http://c http://a=http://b":                           "http://c/x",
		"http://a=http://b/1 http://b/1=http://c/2 http://c=http://d/3 http://d": "http://d/3/2/x",
		"http://a=http://b/1 http://b=http://c http://b/1":                       "http://b/1/x",
		"http://a=http://b http://b=http://c http://b":                           "http://b/x",
		"http://a=http://b http://b=http://a":                                    "http://b/x",
		"http://a=http://a/new":                                                  "http://a/new/x",
	} {
		set, err := origin.NewSet(origin.SetConfig{URLs: strings.Fields(origins)})
		require.NoError(t, err)
		resolved, err := set.ResolveURL(t.Context(), "http://a/x")
		require.NoError(t, err)
		assert.Equal(t, expected, resolved, origins)
	}
}
