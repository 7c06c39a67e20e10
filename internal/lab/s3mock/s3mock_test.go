package s3mock

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/minio/crc64nvme"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func startServer(t *testing.T, checksums string) *minio.Core {
	mock, err := New(Config{Directory: t.TempDir(), Checksums: checksums})
	require.NoError(t, err)
	server := httptest.NewServer(mock)
	t.Cleanup(func() {
		server.Close()
		assert.NoError(t, mock.Close())
	})
	client, err := minio.NewCore(strings.TrimPrefix(server.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4("mock", "mock", ""), Region: "us-east-1",
	})
	require.NoError(t, err)
	return client
}

func encodeSHA256(content []byte) string {
	digest := sha256.Sum256(content)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func TestMultipartUploadAttestsTheConfiguredChecksum(t *testing.T) {
	content := make([]byte, 700_001)
	_, _ = rand.Read(content)
	for checksums, expected := range map[string][2]string{
		scenario.ChecksumsCRC:    {encodeCRC(crc64nvme.Checksum(content)), ""},
		scenario.ChecksumsSHA256: {"", encodeSHA256(content)},
		scenario.ChecksumsNone:   {},
	} {
		client, ctx := startServer(t, checksums), t.Context()
		id, err := client.NewMultipartUpload(ctx, "bucket", "key", minio.PutObjectOptions{})
		require.NoError(t, err)
		var parts []minio.CompletePart
		for data := range slices.Chunk(content, 300_000) {
			part, err := client.PutObjectPart(
				ctx,
				"bucket",
				"key",
				id,
				len(parts)+1,
				bytes.NewReader(data),
				int64(len(data)),
				minio.PutObjectPartOptions{DisableContentSha256: true},
			)
			require.NoError(t, err)
			parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
		}
		_, err = client.CompleteMultipartUpload(ctx, "bucket", "key", id, parts, minio.PutObjectOptions{})
		require.NoError(t, err)

		info, err := client.StatObject(ctx, "bucket", "key", minio.StatObjectOptions{Checksum: true})
		require.NoError(t, err)
		assert.Equal(t, expected, [2]string{info.ChecksumCRC64NVME, info.ChecksumSHA256}, checksums)
		var options minio.GetObjectOptions
		require.NoError(t, options.SetRange(299_990, 700_000))
		body, _, _, err := client.GetObject(ctx, "bucket", "key", options)
		require.NoError(t, err)
		read, err := io.ReadAll(body)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content[299_990:], read))
	}
}

func TestPutVerifiesItsChecksumAndItsCondition(t *testing.T) {
	client := startServer(t, "")
	putObject := func(header, checksum string) string {
		options := minio.PutObjectOptions{DisableContentSha256: true, UserMetadata: map[string]string{header: checksum}}
		options.SetMatchETagExcept("*")
		_, err := client.PutObject(t.Context(), "bucket", "key", strings.NewReader("content"), 7, "", "", options)
		return minio.ToErrorResponse(err).Code
	}
	checksum := encodeSHA256([]byte("content"))
	assert.Equal(t, "BadDigest", putObject(sha256Header, encodeSHA256(nil)))
	assert.Equal(t, "BadDigest", putObject(crcHeader, encodeCRC(0)))
	assert.Empty(t, putObject(sha256Header, checksum))
	assert.Equal(t, "PreconditionFailed", putObject(sha256Header, checksum))
	info, err := client.StatObject(t.Context(), "bucket", "key", minio.StatObjectOptions{Checksum: true})
	require.NoError(t, err)
	assert.Equal(t, checksum, info.ChecksumSHA256)
}

func TestListingSpansPagesAndOmitsDeletedObjects(t *testing.T) {
	client := startServer(t, "")
	keys := []string{"a", "c"}
	for index := range maxListedKeys + 5 {
		keys = append(keys, fmt.Sprintf("b/%04d", index))
	}
	for _, key := range keys {
		_, err := client.PutObject(
			t.Context(),
			"bucket",
			key,
			strings.NewReader("x"),
			1,
			"",
			"",
			minio.PutObjectOptions{DisableContentSha256: true},
		)
		require.NoError(t, err)
	}
	require.NoError(t, client.RemoveObject(t.Context(), "bucket", "b/0001", minio.RemoveObjectOptions{}))
	var listed []string
	options := minio.ListObjectsOptions{Prefix: "b/", StartAfter: "b/0000", Recursive: true}
	for object := range client.ListObjectsIter(t.Context(), "bucket", options) {
		require.NoError(t, object.Err)
		listed = append(listed, object.Key)
	}
	assert.Equal(t, keys[4:], listed)
}
