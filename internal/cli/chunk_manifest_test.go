package cli

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/cli/manifest"
)

// serveObjects serves contents, whose index i has the keys [100i, 100i+100), and writes their list.
// The first request fails.
func serveObjects(t *testing.T, contents ...string) (listPath, url, directory string) {
	directory = t.TempDir()
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			http.Error(response, "overloaded", http.StatusServiceUnavailable)
			return
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	list := "Objects\r\nStart;End;URL\r\n"
	for index, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), []byte(content), 0o600))
		list += fmt.Sprintf("%d;%d;%s/%d\r\n", 100*index, 100*index+100, server.URL, index)
	}
	listPath = filepath.Join(t.TempDir(), "list.csv")
	require.NoError(t, os.WriteFile(listPath, []byte(list), 0o600))
	return listPath, server.URL, directory
}

func TestManifestShardsConcatenateToACompleteManifest(t *testing.T) {
	contents := []string{formattest.BuildRandomRows(0, 100, 1), formattest.BuildParquet(t, 100, 200), strings.Repeat("bytes", 200_000), ""}
	expectedFormats := []string{"jsonl", "parquet", "opaque", "jsonl"}
	listPath, url, directory := serveObjects(t, contents...)
	for _, flags := range [][]string{nil, {"--local", url + "=" + directory}} {
		var outputs string
		for _, selected := range []string{"1/3", "2/3", "3/3"} {
			output, err := executeCommand(t, append([]string{"chunk", "manifest", listPath, "--shard", selected, "--part-size", "500B"}, flags...)...)
			require.NoError(t, err)
			outputs += output
		}
		assert.Equal(t, len(contents), strings.Count(outputs, "\n"), "each object is in one shard")
		chunks, err := manifest.Read(strings.NewReader(outputs))
		require.NoError(t, err)
		require.Len(t, chunks, len(contents))
		_, err = manifest.Read(strings.NewReader(strings.Replace(outputs, `"end":300`, `"end":299`, 1)))
		assert.ErrorContains(t, err, "line 4: parts_digest does not match")
		for index, content := range contents {
			assert.EqualValues(t, len(content), chunks[index].Size)
			assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte(content))), chunks[index].Sha256)
			assert.Equal(t, fmt.Sprintf("%x", blake3.Sum256([]byte(content))), chunks[index].Root)
			assert.Equal(t, expectedFormats[index], format.GetName(chunks[index].Format))
			assert.Equal(t, parts.ComputeOriginChecksum(crc64nvme.Checksum([]byte(content)), chunks[index].GetSha256()), chunks[index].GetOriginChecksum())
			assert.Equal(t, content != "", parts.Validate(chunks[index]) == nil)
		}
	}
}

func TestManifestOmitsAnInvalidObjectAndResumes(t *testing.T) {
	listPath, _, directory := serveObjects(t, formattest.BuildRandomRows(0, 100, 1), formattest.BuildRandomRows(100, 201, 1))
	output, err := executeCommand(t, "chunk", "manifest", listPath)
	require.ErrorContains(t, err, "1 of 2 objects failed")
	outputPath := filepath.Join(t.TempDir(), "manifest.jsonl")
	require.NoError(t, os.WriteFile(outputPath, []byte(output), 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, "0")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1"), []byte(formattest.BuildRandomRows(100, 200, 1)), 0o600))
	output, err = executeCommand(t, "chunk", "manifest", listPath, "--resume", outputPath)
	require.NoError(t, err)
	assert.Regexp(t, `^\{"start":100,.*\n$`, output)
}

func TestManifestRefusesAnObjectWithAnotherHash(t *testing.T) {
	listPath, url, _ := serveObjects(t, "bytes")
	require.NoError(t, os.WriteFile(listPath, fmt.Appendf(nil, "0,100,%s/0,5,%064d\n", url, 0), 0o600))
	output, err := executeCommand(t, "chunk", "manifest", listPath)
	assert.ErrorContains(t, err, "1 of 1 objects failed")
	assert.Empty(t, output)
}
