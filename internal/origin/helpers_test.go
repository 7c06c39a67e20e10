package origin_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func generateContent(size int64) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func getDigest(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

func newUploadRequest(dataset string, content []byte) *pb.CreateUploadRequest {
	return &pb.CreateUploadRequest{Dataset: dataset, Size: int64(len(content)), Sha256: getDigest(content)}
}

type httpResult struct {
	status int
	header http.Header
	body   string
}

func sendRequest(t *testing.T, client *http.Client, method, url string, content []byte) httpResult {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(content))
	require.NoError(t, err)
	return readResponse(t, client, request)
}

func uploadPart(t *testing.T, client *http.Client, part *pb.UploadPart, content []byte) httpResult {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, part.PutUrl, bytes.NewReader(content[part.Offset:][:part.Size]))
	require.NoError(t, err)
	for name, value := range part.Headers {
		request.Header.Set(name, value)
	}
	return readResponse(t, client, request)
}

func readResponse(t *testing.T, client *http.Client, request *http.Request) httpResult {
	t.Helper()
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResult{response.StatusCode, response.Header, string(body)}
}

func readRange(t *testing.T, client *origin.Client, url string, selected origin.Range) ([]byte, error) {
	body, err := client.OpenRange(t.Context(), url, selected)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func newRange(offset, length, objectSize int64) origin.Range {
	return origin.Range{Offset: offset, Length: length, ObjectSize: objectSize}
}

// keepContentURL and findNoUpload stand for a cluster that registers no uploads.

func keepContentURL(contentURL string) (string, bool, error) { return contentURL, true, nil }

func findNoUpload(string) string { return "" }
