package origin_test

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// offlineS3 is enough to check and presign URLs, which needs no request.
var offlineS3 = origin.S3Config{Endpoint: "https://s3.test", Region: "r", AccessKeyID: "access", SecretAccessKey: "secret"}

func newOfflineSet(t testing.TB) *origin.Set {
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://origin.test/data/", "s3://archive/chunks"}, S3: offlineS3})
	require.NoError(t, err)
	return set
}

var acceptedURLs = map[string]string{
	"https://origin.test/data/a":                   "https://origin.test/data/a",
	"HTTPS://Origin.Test:443/data/a/b.c":           "https://origin.test/data/a/b.c",
	"https://origin.test/data/day=1/a b":           "https://origin.test/data/day=1/a%20b",
	"https://origin.test/data/t=12%253A00/..a..":   "https://origin.test/data/t=12%253A00/..a..",
	"s3://archive/chunks/pair=ETH%2FUSD/0.parquet": "https://s3.test/archive/chunks/pair%3DETH%252FUSD/0.parquet?",
	"s3://archive/chunks/a#b?c":                    "https://s3.test/archive/chunks/a%23b%3Fc?",
	"https://origin.test/data/pair=ETH%252FUSD/0":  "https://origin.test/data/pair=ETH%252FUSD/0",
	"s3://archive/chunks/a%20b":                    "https://s3.test/archive/chunks/a%2520b?",
}

var refusedURLs = []string{
	"", "data/a", "file:///data/a", "https://origin.test/data", "https://origin.test/data/", "https://origin.test/database/a",
	"http://origin.test/data/a", "https://origin.test:8443/data/a", "https://origin.test.other.test/data/a",
	"https://user:confidential@origin.test/data/a", "https://origin.test@other.test/data/a", `https://origin.test\@other.test/data/a`,
	"https://origin.test/data/../a", "https://origin.test/data/./a", "https://origin.test/data//a", "https://origin.test/data/%2e%2E/a",
	"https://origin.test/data/%252e%252e/a", "https://origin.test/data/..%2fa", "https://origin.test/data%2fa", `https://origin.test/data/..\a`,
	"https://origin.test/data/..;x/a", "https://origin.test/data/a?signature=confidential", "https://origin.test/data/a#b",
	"https://origin.test/data/a%00", "https://origin.test/data/a\r\nHost: b", "https://origin.test/data/%zz", "https://origin.test/data/%ff",
	"s3://archive/chunks/a%2F..%2F..%2Fb", "s3://other/chunks/a", "s3://archive/chunks2/a", "s3://archive/chunks/../a", "https://origin.test/data/" + strings.Repeat("a", 3000),
}

func TestSetConfinesURLs(t *testing.T) {
	set := newOfflineSet(t)
	for chunkURL, expected := range acceptedURLs {
		require.NoError(t, set.CheckURL(chunkURL))
		resolved, err := set.ResolveURL(t.Context(), chunkURL)
		require.NoError(t, err)
		assert.True(t, strings.HasPrefix(resolved, expected), resolved)
	}
	for _, chunkURL := range refusedURLs {
		err := set.CheckURL(chunkURL)
		require.Error(t, err, chunkURL)
		assert.NotContains(t, err.Error(), "confidential")
		_, err = set.ResolveURL(t.Context(), chunkURL)
		assert.Error(t, err, chunkURL)
	}
}

func FuzzResolveURL(f *testing.F) {
	set := newOfflineSet(f)
	for chunkURL := range acceptedURLs {
		f.Add(chunkURL)
	}
	for _, chunkURL := range refusedURLs {
		f.Add(chunkURL)
	}
	f.Fuzz(func(t *testing.T, chunkURL string) {
		resolved, err := set.ResolveURL(t.Context(), chunkURL)
		if err != nil {
			return
		}
		parsed, err := url.Parse(resolved)
		require.NoError(t, err)
		require.Nil(t, parsed.User)
		require.Equal(t, parsed.Path, path.Clean(parsed.Path))
		require.Regexp(t, `^(origin\.test/data/|s3\.test/archive/chunks/)`, parsed.Host+parsed.Path)
	})
}

func TestNewSetRefusesInvalidConfiguration(t *testing.T) {
	isolateCredentials(t)
	withEndpointPath := offlineS3
	withEndpointPath.Endpoint += "/path"
	for message, config := range map[string]origin.SetConfig{
		"expected the scheme": {URLs: []string{"/srv/chunks"}},
		`segment ".."`:        {URLs: []string{"https://origin.test/a/.."}},
		"no S3 credentials":   {URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: "https://s3.test"}},
		"invalid S3 endpoint": {URLs: []string{"s3://archive"}, S3: withEndpointPath},
	} {
		_, err := origin.NewSet(config)
		assert.ErrorContains(t, err, message)
	}
}

func TestUploadSkipsReadOnlyOrigins(t *testing.T) {
	readOnly := httptest.NewServer(http.NotFoundHandler())
	defer readOnly.Close()
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{readOnly.URL}})
	require.NoError(t, err)
	_, err = set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
	assert.ErrorContains(t, err, "accepts uploads")

	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	set, err = origin.NewSet(origin.SetConfig{URLs: []string{readOnly.URL, "http://" + address}})
	require.NoError(t, err)
	upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
	require.NoError(t, err)
	assert.Equal(t, "http://"+address+"/blocks/"+getDigest([]byte("x")), upload.Url)

	for _, request := range []*pb.CreateUploadRequest{
		newUploadRequest("../blocks", nil), {Dataset: "blocks", Sha256: "../a"}, {Dataset: "blocks", Sha256: getDigest(nil), Size: -1},
	} {
		_, err := set.CreateUpload(t.Context(), request, keepContentURL)
		assert.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}
