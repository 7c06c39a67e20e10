package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// startAttestingStore returns an S3 endpoint that serves content, with its true CRC-64/NVME, under every key.
func startAttestingStore(t *testing.T, content string) string {
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc64nvme.Checksum([]byte(content))))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			// The only upload is the scheduler's probe with a wrong checksum.
			http.Error(writer, "<Error><Code>BadDigest</Code></Error>", http.StatusBadRequest)
			return
		}
		writer.Header().Set("X-Amz-Checksum-Crc64nvme", checksum)
		http.ServeContent(writer, request, "", time.Unix(1e9, 0), strings.NewReader(content))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestForgedOriginChecksumPublishesNoPartsOfAnotherFile(t *testing.T) {
	c := pathCluster{workspace: newWorkspace(t)}
	valid, invalid := buildSampleFiles(t)
	stored := sampleFile{"events", format.Opaque, valid[0].content}
	endpoint := startAttestingStore(t, stored.content)
	cluster, _ := c.openCluster(localcluster.Config{
		OriginURL: "s3://archive/chunks", Settings: map[string]string{"cycle": "500ms"},
		GetEnvironment: func(*localcluster.Node) []string {
			return []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "CHUNKSCHED_S3_ENDPOINT=" + endpoint, "CHUNKSCHED_ARCHIVE=file://" + c.getPath("archive")}
		},
	})
	worker := newWorkerSpec()
	worker.DownloadBudget = 2 * pathPartSize
	for range 8 {
		addNode(t, cluster, worker)
	}
	c.runCommand("dataset create events --replicas 1 --format opaque")
	chunk := describeAsValid(t, stored, "s3://archive/chunks/events", pathPartSize)
	chunk.Sha256 = fmt.Sprintf("%x", sha256.Sum256([]byte(invalid[0].content)))
	chunk.OriginChecksum = parts.ComputeOriginChecksum(crc64nvme.Checksum([]byte(stored.content)), chunk.Sha256)
	parts.UpdateDigest(chunk)
	c.writeRecord(chunk)

	_, stderr, _ := c.tryCommand("chunk import events manifest --force --wait")
	require.Empty(t, c.listChunks(), "the parts are visible under the SHA-256 of another file")
	require.Contains(t, stderr, "SHA-256")
}
