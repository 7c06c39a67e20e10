package manifest

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	neturl "net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	stallTimeout = 30 * time.Second
	// An object is read maxAttempts times, with a delay that doubles from firstRetryDelay.
	maxAttempts     = 6
	firstRetryDelay = 500 * time.Millisecond
)

// Completer computes the missing fields of records from their objects. It is safe for concurrent use.
type Completer struct {
	// KeyField is that of the dataset.
	KeyField string
	// PartSize is that of parts.Object.
	PartSize int64
	// LocalDirectories maps a prefix of URLs to a directory that has the same files.
	LocalDirectories map[string]string
	S3               origin.S3Config
	Client           *origin.Client

	mutex sync.Mutex
	// buckets is indexed by name.
	buckets map[string]*origin.Set
}

// IsComplete reports whether no scheduler has to read the object for a missing field.
func IsComplete(chunk *pb.ChunkSpec) bool {
	return chunk.Size != UnknownSize && chunk.Sha256 != "" && chunk.Root != "" && chunk.Format != format.Unspecified
}

// CompleteRecord reads and validates the object of listed, which must match every field that is set.
func (c *Completer) CompleteRecord(ctx context.Context, listed *pb.ChunkSpec) (*pb.ChunkSpec, error) {
	if path := c.findLocalPath(listed.Url); path != "" {
		return c.readFile(ctx, listed, path)
	}
	for attempt := 0; ; attempt++ {
		url, err := c.resolveURL(ctx, listed.Url)
		if err != nil {
			return nil, err
		}
		chunk, err := c.readObject(listed, origin.ObjectReader{Context: ctx, Client: c.Client, URL: url, Size: listed.Size, StallTimeout: stallTimeout})
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
			return nil, fmt.Errorf("%w; for a cluster's file origin, run the command on its machine, with --local URL=DATA_DIR/objects", err)
		}
		isFinal := err == nil || format.IsInvalid(err) || errors.Is(err, errMismatch) || origin.GetKind(err) > origin.KindExpired
		if isFinal || attempt+1 == maxAttempts || !ctxtime.Sleep(ctx, firstRetryDelay<<attempt) {
			return chunk, err
		}
	}
}

// findLocalPath selects the longest prefix. The key in an s3:// URL has no escapes.
func (c *Completer) findLocalPath(url string) (path string) {
	for _, prefix := range slices.Sorted(maps.Keys(c.LocalDirectories)) {
		relativePath, isInside := strings.CutPrefix(url, strings.TrimSuffix(prefix, "/")+"/")
		if decoded, err := neturl.PathUnescape(relativePath); err == nil && !strings.HasPrefix(strings.ToLower(url), "s3://") {
			relativePath = decoded
		}
		if isInside && filepath.IsLocal(relativePath) {
			path = filepath.Join(c.LocalDirectories[prefix], relativePath)
		}
	}
	return path
}

func (c *Completer) resolveURL(ctx context.Context, url string) (string, error) {
	scheme, location, _ := strings.Cut(url, "://")
	switch strings.ToLower(scheme) {
	case "http", "https":
		return url, nil
	case "s3":
		name, _, _ := strings.Cut(location, "/")
		bucket, err := c.getBucket(name)
		if err != nil {
			return "", err
		}
		return bucket.ResolveURL(ctx, url)
	}
	return "", errors.New("expected an s3://, https:// or http:// URL")
}

func (c *Completer) getBucket(name string) (_ *origin.Set, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buckets == nil {
		c.buckets = map[string]*origin.Set{}
	}
	if c.buckets[name] == nil {
		c.buckets[name], err = origin.NewSet(origin.SetConfig{URLs: []string{"s3://" + name}, S3: c.S3})
	}
	return c.buckets[name], err
}

func (c *Completer) readFile(ctx context.Context, listed *pb.ChunkSpec, path string) (*pb.ChunkSpec, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return c.describeContent(ctx, listed, io.NewSectionReader(file, 0, info.Size()), file)
}

func (c *Completer) readObject(listed *pb.ChunkSpec, object origin.ObjectReader) (_ *pb.ChunkSpec, err error) {
	if object.Size == UnknownSize {
		if object.Size, err = object.FetchSize(); err != nil {
			return nil, err
		}
	}
	stream, output := io.Pipe()
	defer stream.Close()
	go func() { output.CloseWithError(object.CopyRange(output, 0, object.Size)) }()
	return c.describeContent(object.Context, listed, io.NewSectionReader(object, 0, object.Size), stream)
}

var errMismatch = errors.New("the object differs from its record")

// describeContent takes the bytes from stream, and reads content only for a Parquet file's footer and keys.
func (c *Completer) describeContent(ctx context.Context, listed *pb.ChunkSpec, content *io.SectionReader, stream io.Reader) (*pb.ChunkSpec, error) {
	chunk := proto.CloneOf(listed)
	chunk.Size, chunk.Format = content.Size(), cmp.Or(listed.Format, format.GetByExtension(listed.Url))
	chunk, _, err := parts.Describe(ctx, parts.Object{Chunk: chunk, Stream: stream, Content: content, KeyField: c.KeyField, PartSize: c.PartSize})
	if chunk != nil && !IsCompletionOf(chunk, listed) {
		return nil, fmt.Errorf("%w: it has size %d, sha256 %s and blake3 %s", errMismatch, chunk.Size, chunk.Sha256, chunk.Root)
	}
	if err == nil && (chunk.Format == format.JSONLines || format.HasSchema(chunk.Format)) {
		chunk.ValidatedKeys = format.DescribeKeys(chunk, c.KeyField)
	}
	if err != nil || !format.HasSchema(chunk.Format) {
		return chunk, err
	}
	schema, err := format.ReadSchema(content, chunk.Format)
	chunk.SchemaHash = schema.ComputeHash()
	return chunk, err
}

// IsCompletionOf reports whether complete agrees with listed, apart from the fields that are always computed.
func IsCompletionOf(complete, listed *pb.ChunkSpec) bool {
	expected := proto.CloneOf(listed)
	expected.Sha256, expected.Root, expected.Format = cmp.Or(listed.Sha256, complete.Sha256), cmp.Or(listed.Root, complete.Root), cmp.Or(listed.Format, complete.Format)
	expected.SchemaHash, expected.OriginChecksum, expected.Parts, expected.PartsDigest = complete.SchemaHash, complete.OriginChecksum, complete.Parts, complete.PartsDigest
	expected.ValidatedKeys, expected.Tables = complete.ValidatedKeys, complete.Tables
	if listed.Size == UnknownSize {
		expected.Size = complete.Size
	}
	return proto.Equal(expected, complete)
}
