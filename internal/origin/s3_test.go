package origin_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const s3Identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "access", "secretKey": "secret"}]}]}`

// startSeaweedFS starts an S3 server on loopback, with the bucket "archive".
func startSeaweedFS(t *testing.T) (origin.S3Config, *minio.Client) {
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CHUNKSCHED_REQUIRE_PROGRAMS") != "1" {
		t.Skip("SeaweedFS (weed) is not on PATH")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	identitiesPath, logPath := filepath.Join(directory, "s3.json"), filepath.Join(directory, "weed.log")
	require.NoError(t, os.WriteFile(identitiesPath, []byte(s3Identities), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=64MiB", "-master.raftHashicorp",
		"-master.electionTimeout=500ms", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.config=" + identitiesPath,
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses := findFreeAddresses(t, len(flags))
	for index, flag := range flags {
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, "-"+flag+"="+port)
		if service, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC {
			// SeaweedFS creates this socket whatever TMPDIR is.
			t.Cleanup(func() { os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + port + ".sock") })
		}
	}
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory}
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() { _ = command.Wait(); close(exited) }()
	t.Cleanup(func() {
		<-exited // The end of the test's context kills it.
		if output, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("SeaweedFS log:\n%s", output[max(len(output)-3000, 0):])
		}
	})

	client, err := minio.New(addresses[0], &minio.Options{Creds: credentials.NewStaticV4("access", "secret", ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for ready := false; !ready; {
		select {
		case <-exited:
			t.Fatal("SeaweedFS exited")
		case <-ctx.Done():
			t.Fatalf("SeaweedFS did not start: %v", err)
		case <-time.After(200 * time.Millisecond):
		}
		_ = client.MakeBucket(ctx, "archive", minio.MakeBucketOptions{}) // The upload shows whether it exists.
		_, err = client.PutObject(ctx, "archive", "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		ready = err == nil
	}
	return origin.S3Config{Endpoint: "http://" + addresses[0], Region: "us-east-1", AccessKeyID: "access", SecretAccessKey: "secret", PartSize: 5 << 20}, client
}

func TestS3(t *testing.T) {
	t.Parallel()
	config, s3 := startSeaweedFS(t)
	client := origin.NewClient(nil, "test")
	newSet := func(t *testing.T, config origin.S3Config) *origin.Set {
		set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive/chunks"}, S3: config})
		require.NoError(t, err)
		return set
	}
	set := newSet(t, config)
	readObject := func(t *testing.T, set *origin.Set, objectURL string, selected origin.Range) ([]byte, error) {
		resolved, err := set.ResolveURL(t.Context(), objectURL)
		require.NoError(t, err)
		return readRange(t, client, resolved, selected)
	}

	for size, partCount := range map[int64]int{0: 1, 1000: 1, 5 << 20: 1, 11 << 20: 3} {
		t.Run("upload of "+strconv.FormatInt(size, 10)+" bytes", func(t *testing.T) {
			content := generateContent(size)
			upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content))
			require.NoError(t, err)
			require.Len(t, upload.Parts, partCount)
			assert.Equal(t, "s3://archive/chunks/blocks/"+getDigest(content), upload.Url)
			completion := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(content), UploadId: upload.UploadId}
			for _, part := range upload.Parts {
				response := uploadPart(t, client.HTTP, part, content)
				require.Equal(t, http.StatusOK, response.status, response.body)
				completion.Etags = append(completion.Etags, response.header.Get("ETag"))
			}
			require.Equal(t, partCount > 1, upload.UploadId != "")
			for attempt := 0; attempt < 2 && partCount > 1; attempt++ {
				_, err := set.CompleteUpload(t.Context(), completion)
				require.NoError(t, err, "attempt %d", attempt)
			}
			for _, selected := range []origin.Range{newRange(0, size, size), newRange(size/3, size/2, size)} {
				received, err := readObject(t, set, upload.Url, selected)
				require.NoError(t, err)
				assert.Equal(t, getDigest(content[selected.Offset:][:selected.Length]), getDigest(received))
			}
			repeated, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content))
			require.NoError(t, err)
			assert.Empty(t, repeated.Parts)
			assert.Equal(t, upload.Url, repeated.Url)
		})
	}

	// SeaweedFS does not compare the checksum with the body, but it checks the signature.
	t.Run("upload is bound to its checksum", func(t *testing.T) {
		upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("declared")))
		require.NoError(t, err)
		part, declared, modified := upload.Parts[0], sha256.Sum256([]byte("declared")), sha256.Sum256([]byte("modified"))
		require.Equal(t, map[string]string{"X-Amz-Checksum-Sha256": base64.StdEncoding.EncodeToString(declared[:])}, part.Headers)
		for _, part.Headers = range []map[string]string{nil, {"X-Amz-Checksum-Sha256": base64.StdEncoding.EncodeToString(modified[:])}} {
			response := uploadPart(t, client.HTTP, part, []byte("modified"))
			assert.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden}, response.status, response.body)
		}
		_, err = readObject(t, set, upload.Url, newRange(0, 8, 8))
		assert.Equal(t, origin.KindObject, origin.GetKind(err), "a refused upload must store nothing: %v", err)
	})

	for _, size := range []int64{2000, 6 << 20} {
		t.Run("wrong object of "+strconv.FormatInt(size, 10)+" bytes", func(t *testing.T) {
			content := generateContent(size)
			request, wrong := newUploadRequest("blocks", content), make([]byte, size)
			key := "chunks/blocks/" + request.Sha256
			for name, object := range map[string][]byte{key: wrong, key + "-1": wrong[1:]} {
				_, err := s3.PutObject(t.Context(), "archive", name, bytes.NewReader(object), int64(len(object)), minio.PutObjectOptions{})
				require.NoError(t, err)
			}
			first, err := set.CreateUpload(t.Context(), request)
			require.NoError(t, err)
			require.Empty(t, first.Parts, "an existing object must not be replaced")

			request.Generation = 1
			upload, err := set.CreateUpload(t.Context(), request)
			require.NoError(t, err)
			require.EqualValues(t, 2, upload.Generation, "generation 1 has the wrong size")
			completion := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: request.Sha256, UploadId: upload.UploadId, Generation: upload.Generation}
			for _, part := range upload.Parts {
				completion.Etags = append(completion.Etags, uploadPart(t, client.HTTP, part, content).header.Get("ETag"))
			}
			if upload.UploadId != "" {
				_, err = set.CompleteUpload(t.Context(), completion)
				require.NoError(t, err)
			}
			received, err := readObject(t, set, upload.Url, newRange(0, size, size))
			require.NoError(t, err)
			assert.Equal(t, request.Sha256, getDigest(received))
			assert.Equal(t, getDigest(wrong), getDigest([]byte(sendRequest(t, client.HTTP, http.MethodGet, first.ExistingUrl, nil).body)))
		})
	}

	t.Run("unknown upload", func(t *testing.T) {
		_, err := set.CompleteUpload(t.Context(), &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest([]byte("x")), UploadId: "none", Etags: []string{"a"}})
		assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	})

	const importedURL = "s3://archive/chunks/day=2026-01-01/part 1+2%3A.jsonl"
	_, err := s3.PutObject(t.Context(), "archive", strings.TrimPrefix(importedURL, "s3://archive/"), strings.NewReader("0123456789"), 10, minio.PutObjectOptions{})
	require.NoError(t, err)

	t.Run("key with special characters", func(t *testing.T) {
		received, err := readObject(t, set, importedURL, newRange(2, 3, 10))
		require.NoError(t, err)
		assert.Equal(t, "234", string(received))
	})

	t.Run("object at fault", func(t *testing.T) {
		_, err := readObject(t, set, "s3://archive/chunks/missing", newRange(0, 1, 10))
		assert.Equal(t, origin.KindObject, origin.GetKind(err), err)
		for _, selected := range []origin.Range{newRange(0, 5, 11), newRange(15, 5, 20)} {
			_, err = readObject(t, set, importedURL, selected)
			assert.Equal(t, origin.KindObject, origin.GetKind(err), err)
		}
	})

	t.Run("expired URL", func(t *testing.T) {
		shortLived := config
		shortLived.URLLifetime = time.Second
		resolved, err := newSet(t, shortLived).ResolveURL(t.Context(), importedURL)
		require.NoError(t, err)
		time.Sleep(2100 * time.Millisecond)
		_, err = readRange(t, client, resolved, newRange(0, 10, 10))
		assert.Equal(t, origin.KindExpired, origin.GetKind(err), err)
		assert.NotContains(t, err.Error(), "Signature=")
	})

	t.Run("wrong secret", func(t *testing.T) {
		wrong := config
		wrong.SecretAccessKey = "other"
		_, err := readObject(t, newSet(t, wrong), importedURL, newRange(0, 10, 10))
		assert.Equal(t, origin.KindExpired, origin.GetKind(err), "a scheduler's configuration must not fail a change: %v", err)
		_, err = newSet(t, wrong).CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")))
		assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	})
}
