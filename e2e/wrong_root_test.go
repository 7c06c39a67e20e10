package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
)

// A chunk in parts is visible before anything has confirmed its root. Here it states the root of another chunk, which
// the workers hold and the gateway has cached. As JSON Lines or opaque bytes, that one even has the same size.
func TestWrongRootOfAChunkInPartsChangesNoAnswer(t *testing.T) {
	t.Parallel()
	files := listSampleFilesOfEachFormat(t)
	for _, file := range files {
		t.Run(file.name, func(t *testing.T) {
			other := sampleFile{"other", files[0].format, strings.ReplaceAll(files[0].content, "f", "e")}
			c := startPathCluster(t, "parts", []sampleFile{file, other}, nil)
			fetchAnswer := func(url string) string {
				status, body := fetchText(t, url)
				require.Equal(t, http.StatusOK, status, "%s: %.500s", url, body)
				return body
			}
			type listing struct {
				Snapshot uint64
				Chunks   []struct {
					URL   string
					Parts []any
				}
			}
			fetchListing := func(dataset string) (listed listing) {
				body := fetchAnswer(fmt.Sprintf("%s/v1/datasets/%s/chunks", c.gateway.URL, dataset))
				require.NoError(t, json.Unmarshal([]byte(body), &listed))
				return listed
			}
			c.runCommand("%s", c.prepareCommand(other))
			waitUntil(t, "the other chunk has a whole copy", func() bool {
				return fetchListing("other").Chunks[0].Parts == nil
			})
			require.Equal(t, other.content, fetchAnswer(fetchListing("other").Chunks[0].URL))
			require.Equal(t, other.content, fetchAnswer(c.gateway.URL+"/v1/datasets/other/rows"))

			command := c.prepareCommand(file)
			described := describeAsValid(t, file, c.originURL+"/"+file.name, pathPartSize)
			root := described.Root
			described.Root = fmt.Sprintf("%x", blake3.Sum256([]byte(other.content)))
			parts.UpdateDigest(described)
			c.writeRecord(described)
			c.runCommand("%s", command)

			first := fetchListing(file.name)
			rowsURL := fmt.Sprintf("%s/v1/datasets/%s/rows?", c.gateway.URL, file.name)
			if file.name == "zip" {
				rowsURL += "table=logs&"
			}
			lines := strings.SplitAfter(files[0].content, "\n")
			checkAnswers := func() {
				require.True(t, file.content == fetchAnswer(first.Chunks[0].URL), "the bytes are wrong")
				for _, parameters := range []string{"", fmt.Sprintf("snapshot=%d&", first.Snapshot)} {
					if file.name != "opaque" {
						require.True(t, files[0].content == fetchAnswer(rowsURL+parameters), "the rows are wrong")
						require.Equal(t, lines[200], fetchAnswer(rowsURL+parameters+"where=index:200"))
					}
				}
			}
			waitUntil(t, "a whole copy is listed under the true root", func() bool {
				checkAnswers()
				return fetchListing(file.name).Chunks[0].Parts == nil &&
					strings.Contains(c.runCommand("chunk list %s --json", file.name), root)
			})
			checkAnswers()
			require.NotContains(t, c.runCommand("status"), "quarantined")
		})
	}
}
