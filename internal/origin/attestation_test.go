package origin_test

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func describeObject(url string, content []byte) *pb.ChunkSpec {
	digest := getDigest(content)
	return &pb.ChunkSpec{Url: url, Size: int64(len(content)), Sha256: digest, OriginChecksum: parts.ComputeOriginChecksum(crc64nvme.Checksum(content), digest)}
}

func TestFileOriginAttestsOnlyAnUnmodifiedUpload(t *testing.T) {
	t.Parallel()
	cluster, directory := pkitest.New(t), t.TempDir()
	scheduler, schedulerAddress := cluster.ServeScheduler("s1", http.NewServeMux())
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)})
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://" + address}, Credentials: scheduler})
	require.NoError(t, err)
	content := generateContent(1000)
	object := describeObject("https://"+address+"/blocks/"+getDigest(content), content)
	assert.False(t, set.AttestObject(t.Context(), object))
	require.Equal(t, http.StatusForbidden, sendRequest(t, origin.NewHTTPClient(scheduler), http.MethodPut, object.GetUrl(), content).status)
	require.Equal(t, http.StatusCreated, sendRequest(t, origin.NewHTTPClient(cluster.Issue(pki.RoleAdmin, "admin")), http.MethodPut, object.GetUrl(), content).status)
	assert.True(t, set.AttestObject(t.Context(), object))
	assert.False(t, set.AttestObject(t.Context(), describeObject(object.GetUrl(), make([]byte, len(content)))))

	path := filepath.Join(directory, "objects", "blocks", object.GetSha256())
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, make([]byte, len(content)), 0o600))
	// The file system's clock may not have ticked since the upload.
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)))
	assert.False(t, set.AttestObject(t.Context(), object))
}

func TestS3ChecksumCountsOnlyIfTheStoreRefusesAWrongOne(t *testing.T) {
	content := generateContent(1000)
	digest := sha256.Sum256(content)
	sha256Text := base64.StdEncoding.EncodeToString(digest[:])
	crcText := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc64nvme.Checksum(content)))
	for name, store := range map[string]struct {
		// It refuses an upload that has refusedAlgorithm with refusalCode.
		algorithm, checksum, refusedAlgorithm, refusalCode string
		isTrusted                                          bool
	}{
		"SHA-256":                    {"Sha256", sha256Text, "Sha256", "BadDigest", true},
		"CRC-64":                     {"Crc64nvme", crcText, "Crc64nvme", "XAmzContentChecksumMismatch", true},
		"verifies another algorithm": {"Crc64nvme", crcText, "Sha256", "BadDigest", false},
		"denies the probe":           {"Sha256", sha256Text, "Sha256", "AccessDenied", false},
		"checksum of checksums":      {"Sha256", sha256Text + "-2", "Sha256", "BadDigest", false},
		"no checksum":                {"Sha256", "", "Sha256", "BadDigest", false},
	} {
		t.Run(name, func(t *testing.T) {
			const prefix = "X-Amz-Checksum-"
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case request.Method == http.MethodPut && (request.Header.Get("Content-MD5") != "" || request.Header.Get("If-None-Match") != "*"):
					// R2 refuses two checksums, and a bucket's policy can require the condition.
					http.Error(writer, formatS3Error("InvalidRequest", ""), http.StatusBadRequest)
				case request.Header.Get(prefix+store.refusedAlgorithm) != "":
					http.Error(writer, formatS3Error(store.refusalCode, ""), http.StatusBadRequest)
				case request.Header.Get(prefix+"Mode") == "ENABLED":
					writer.Header().Set(prefix+store.algorithm, store.checksum)
					writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
					writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				}
			}))
			defer server.Close()
			set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"}})
			require.NoError(t, err)
			object, other := describeObject("s3://archive/object", content), describeObject("s3://archive/object", make([]byte, len(content)))
			assert.Equal(t, store.isTrusted, set.AttestObject(t.Context(), object))
			assert.False(t, set.AttestObject(t.Context(), other))
			object.Sha256 = other.GetSha256()
			assert.False(t, set.AttestObject(t.Context(), object), "a manifest with an edited sha256")
		})
	}
}
