package origin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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

func TestResolvedURLKeepsTheSubmittedEscapes(t *testing.T) {
	const former, current = "https://old.invalid/a%2Bb/", "https://new.invalid/"
	set, err := NewSet(SetConfig{URLs: []string{current, former + "=" + current, "s3://old=" + current}})
	require.NoError(t, err)
	for submitted, expected := range map[string]string{
		current + "T00%2B00/a+b c%3D%2541": "T00%2B00/a+b%20c%3D%2541", former + "T00%2B00/a+b": "T00%2B00/a+b", "s3://old/a+b%41": "a%2Bb%2541",
	} {
		resolved, err := set.ResolveURL(t.Context(), submitted)
		require.NoError(t, err)
		assert.Equal(t, current+expected, resolved)
	}
}

func TestUploadInsideAMovedPrefixIsRefused(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	set, err := NewSet(SetConfig{URLs: []string{server.URL, server.URL + "/v1=" + server.URL}})
	require.NoError(t, err)
	_, err = set.CreateUpload(t.Context(), &pb.CreateUploadRequest{Dataset: "v1", Sha256: strings.Repeat("a", 64), Size: 1}, nil)
	assert.ErrorContains(t, err, server.URL+"/v1/"+strings.Repeat("a", 64)+" lies inside the prefix OLD")
}
