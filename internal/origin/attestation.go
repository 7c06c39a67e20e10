package origin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file compares an origin's own checksum of an object with the publisher's. Some stores return
// whatever checksum an upload stated, so one counts only after its origin has refused a wrong one.

const (
	// digestHeader has, in a file origin's answer to HEAD, the result of findUploadDigest.
	digestHeader = "Chunksched-Sha256"
	// maxRecentUploads exceeds the uploads that precede one submission, for 30 MB of memory.
	maxRecentUploads = 1 << 16
	// probeContent is uploaded with a checksum of zeros.
	probeContent = "checksum probe"
)

// wrongDigestKey is an upload that a file origin admits from a scheduler. No content has its SHA-256.
var wrongDigestKey = "probe/" + strings.Repeat("0", 2*sha256.Size)

// AttestObject reports whether the origin vouches for the size and the contents of the object at expected.Url.
// False means only that the caller must read the object. Without an OriginChecksum, only the origin's SHA-256 counts.
func (s *Set) AttestObject(ctx context.Context, expected *pb.ChunkSpec) bool {
	backend, object, err := s.findOrigin(expected.GetUrl())
	return err == nil && backend.attestObject(ctx, s.findLongestPrefix(object).prefix, object, expected)
}

func (b movedBackend) attestObject(ctx context.Context, _, object location, expected *pb.ChunkSpec) bool {
	return b.current.backend.attestObject(ctx, b.current.prefix, b.relocate(object), expected)
}

// attestObject uses the SHA-256 of a single PUT, or the CRC-64/NVME that Amazon S3 computes for any other upload.
func (b *s3Backend) attestObject(ctx context.Context, prefix, object location, expected *pb.ChunkSpec) bool {
	info, err := b.core.StatObject(ctx, object.host, object.key, minio.StatObjectOptions{Checksum: true})
	if err != nil || info.Size != expected.GetSize() {
		return false
	}
	// The checksum of a multipart upload's checksums ends in "-COUNT", and so is not base64.
	if digest, err := base64.StdEncoding.DecodeString(info.ChecksumSHA256); err == nil && len(digest) > 0 {
		return hex.EncodeToString(digest) == expected.GetSha256() && b.refusesWrongChecksum(ctx, prefix, minio.ChecksumSHA256)
	}
	crc, err := base64.StdEncoding.DecodeString(info.ChecksumCRC64NVME)
	return err == nil && expected.GetOriginChecksum() != 0 && len(crc) == minio.ChecksumCRC64NVME.RawByteLen() &&
		parts.ComputeOriginChecksum(binary.BigEndian.Uint64(crc), expected.GetSha256()) == expected.GetOriginChecksum() &&
		b.refusesWrongChecksum(ctx, prefix, minio.ChecksumCRC64NVME)
}

func (b *s3Backend) refusesWrongChecksum(ctx context.Context, prefix location, algorithm minio.ChecksumType) bool {
	if isVerified, found := b.verifiedChecksums.Load(algorithm); found {
		return isVerified == true
	}
	options := minio.PutObjectOptions{
		DisableContentSha256: true, UserMetadata: map[string]string{algorithm.Key(): base64.StdEncoding.EncodeToString(make([]byte, algorithm.RawByteLen()))},
	}
	// A bucket's policy can deny a write without the condition, so each probe needs a key of its own.
	options.SetMatchETagExcept("*")
	object := prefix.join(ArchiveDirectory + "/" + probeDirectory + "/checksum-" + rand.Text())
	// The request has no Content-MD5, which Cloudflare R2 refuses beside another checksum.
	payloadDigest := sha256.Sum256([]byte(probeContent))
	_, err := b.core.PutObject(ctx, object.host, object.key, strings.NewReader(probeContent), int64(len(probeContent)),
		"", hex.EncodeToString(payloadDigest[:]), options)
	if err == nil {
		_ = b.deleteObject(ctx, object) // A failure leaves 14 bytes.
	}
	isVerified := IsChecksumMismatch(minio.ToErrorResponse(err).Code)
	if err == nil || isVerified {
		b.verifiedChecksums.Store(algorithm, isVerified)
	}
	return isVerified
}

func (b httpBackend) attestObject(ctx context.Context, prefix, object location, expected *pb.ChunkSpec) bool {
	response, err := b.client.send(ctx, http.MethodHead, object.String(), "")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK && response.ContentLength == expected.GetSize() &&
		response.Header.Get(digestHeader) == expected.GetSha256() && b.refusesWrongDigest(ctx, prefix)
}

func (b httpBackend) refusesWrongDigest(ctx context.Context, prefix location) bool {
	if b.verifiesDigests.Load() {
		return true
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, prefix.join(wrongDigestKey).String(), strings.NewReader(probeContent))
	if err != nil {
		return false
	}
	response, err := b.client.HTTP.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if _, detail := ReadErrorBody(response); response.StatusCode == http.StatusBadRequest && strings.Contains(detail, errInvalidUpload.Error()) {
		b.verifiesDigests.Store(true)
	}
	return b.verifiesDigests.Load()
}

// findUploadDigest returns the SHA-256 of file if this process has hashed it, and it is unmodified since.
// Otherwise it returns "": anyone with access to the disk can give a file the name of other contents.
func (s *objectStore) findUploadDigest(key string, file *os.File) string {
	uploaded, found := s.recentUploads.Peek(key)
	current, err := file.Stat()
	if !found || err != nil || !os.SameFile(uploaded, current) || !uploaded.ModTime().Equal(current.ModTime()) {
		return ""
	}
	_, digest, _ := parseUploadKey(key)
	return digest
}
