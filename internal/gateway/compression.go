package gateway

import (
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	// minCompressedSize is about the first congestion window of TCP. Compressing less would save no round trip.
	minCompressedSize = 16 << 10
	// compressorMemory covers an encoder of either coding, and its output for one write.
	compressorMemory = 2 << 20
	zstdWindowSize   = 256 << 10
	// maxPooledOutputSize exceeds the output for one copyBuffer.
	maxPooledOutputSize = 256 << 10
)

// coding is a content coding, with its idle compressors.
type coding struct {
	name        string
	compressors sync.Pool
}

// codings are in the order of preference. Both use their fastest level (journal/compression.md).
var codings = []*coding{
	{name: "zstd", compressors: sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstdWindowSize)) // The options are valid.
		return &compressor{encoder: encoder}
	}}},
	{name: "gzip", compressors: sync.Pool{New: func() any {
		encoder, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
		return &compressor{encoder: encoder}
	}}},
}

// compressor encodes one answer.
type compressor struct {
	encoder interface {
		io.WriteCloser
		Flush() error
		Reset(io.Writer)
	}
	coding *coding
	output []byte
}

// Write receives the encoder's output.
func (c *compressor) Write(data []byte) (int, error) {
	c.output = append(c.output, data...)
	return len(data), nil
}

// compress returns bytes from which the client can decode all input so far, so that an aborted
// answer still ends inside a row. They are valid until the next call.
func (c *compressor) compress(prefix, data []byte) ([]byte, error) {
	c.output = c.output[:0]
	_, prefixErr := c.encoder.Write(prefix)
	_, err := c.encoder.Write(data)
	err = errors.Join(prefixErr, err, c.encoder.Flush())
	return c.output, err
}

// chooseCoding returns the coding with the highest weight in Accept-Encoding, or nil for none.
// Loopback is faster than any coding, and HTTP libraries list gzip by default. So a local client
// that lists gzip gets none, unless it also gives identity a weight.
func chooseCoding(headerLines []string, isLocalClient bool) (chosen *coding) {
	weights := map[string]float64{}
	for _, line := range headerLines {
		for item := range strings.SplitSeq(strings.ToLower(line), ",") {
			name, parameter, hasParameter := strings.Cut(item, ";")
			weight := 1.0
			if hasParameter {
				weight, _ = strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64) // An invalid weight is zero.
			}
			weights[strings.TrimSpace(name)] = weight
		}
	}
	if _, hasIdentityWeight := weights["identity"]; isLocalClient && weights["gzip"] > 0 && !hasIdentityWeight {
		return nil
	}
	highestWeight := 0.0
	for _, candidate := range codings {
		weight, isListed := weights[candidate.name]
		if !isListed {
			weight = weights["*"]
		}
		if weight > highestWeight && weight >= weights["identity"] {
			chosen, highestWeight = candidate, weight
		}
	}
	return chosen
}

// startCompression precedes the header. It declines while the gateway is short of CPU time or memory.
func (e *exchange) startCompression() {
	accepted, header := e.request.Header["Accept-Encoding"], e.writer.Header()
	// HTTP/1.0 needs the Content-Length.
	if accepted == nil || !e.isCompressible || !e.request.ProtoAtLeast(1, 1) {
		return
	}
	if length, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64); err == nil && length < minCompressedSize || e.server.gate.QueueLength() > 0 {
		return
	}
	chosen := chooseCoding(accepted, e.server.config.isLocalClient(e.request))
	if chosen == nil || e.server.memory.AddBytes(listScopes(e.server.shares.compression, e.client), compressorMemory) != nil {
		return
	}
	e.compressor = chosen.compressors.Get().(*compressor)
	e.compressor.coding = chosen
	e.compressor.encoder.Reset(e.compressor)
	// Go's client hides the length of what it decompresses, and package client then requires chunked encoding.
	header.Del("Content-Length")
	header.Set("Content-Encoding", chosen.name)
	header.Set("Vary", "Accept-Encoding")
}

// finishCompression completes the answer. Without it, a decoder reports a truncation.
func (e *exchange) finishCompression() error {
	e.compressor.output = e.compressor.output[:0]
	if err := e.compressor.encoder.Close(); err != nil {
		return err
	}
	return e.sendEncoded(nil, e.compressor.output)
}

func (e *exchange) releaseCompressor() {
	if cap(e.compressor.output) > maxPooledOutputSize {
		e.compressor.output = nil
	}
	e.compressor.coding.compressors.Put(e.compressor)
	e.compressor = nil
	e.server.memory.RemoveBytes(listScopes(e.server.shares.compression, e.client), compressorMemory)
}
