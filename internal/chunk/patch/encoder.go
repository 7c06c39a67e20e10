package patch

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

const (
	// segmentSize is the part of the target that becomes one zstd frame. Segments are
	// independent, so a patch does not depend on the number of cores.
	segmentSize = 4 << 20
	// maxParallelism bounds the encoder's memory, of about 20 MB for each goroutine.
	maxParallelism = 8
	// encoderSeedCount gives a stride of 1 kB for a base of 500 MB, in an index of 25 MB.
	encoderSeedCount = 500_000
)

// Encode writes a patch that builds target from bases. Its memory use does not depend
// on their sizes.
func Encode(ctx context.Context, output io.Writer, target File, bases []File) error {
	index, err := buildIndex(ctx, bases, encoderSeedCount)
	if err != nil {
		return err
	}
	if err := binary.Write(output, binary.LittleEndian, header{magic, formatVersion, target.Size(), uint32(len(bases))}); err != nil {
		return err
	}
	segmentCount := int((target.Size() + segmentSize - 1) / segmentSize)
	// Goroutine i encodes every len(frames)-th segment from i on, and sends it to frames[i].
	frames := make([]chan []byte, min(runtime.GOMAXPROCS(0), maxParallelism, segmentCount))
	group, ctx := errgroup.WithContext(ctx)
	for first := range frames {
		frames[first] = make(chan []byte, 1)
		group.Go(func() error {
			return encodeSegments(ctx, frames[first], newMatcher(index, encoderPageSize), target, first, len(frames))
		})
	}
	group.Go(func() error {
		for segment := range segmentCount {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case frame := <-frames[segment%len(frames)]:
				if _, err := output.Write(frame); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

// encodeSegments sends the frames of the segments first, first+step and so on.
func encodeSegments(ctx context.Context, frames chan<- []byte, matcher *matcher, target File, first, step int) error {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(segmentSize), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	buffer := make([]byte, min(segmentSize, target.Size()))
	var instructions []byte
	for offset := int64(first) * segmentSize; offset < target.Size(); offset += int64(step) * segmentSize {
		segment := buffer[:min(segmentSize, target.Size()-offset)]
		if err := readFullAt(target, segment, offset); err != nil {
			return err
		}
		matches, err := matcher.findMatches(segment)
		if err != nil {
			return err
		}
		instructions = appendInstructions(instructions[:0], segment, matches)
		select {
		case frames <- compressor.EncodeAll(instructions, nil):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func appendInstructions(output, segment []byte, matches []match) []byte {
	previous := match{source: filePosition{fileIndex: -1}}
	for _, current := range matches {
		output = appendInsert(output, segment[previous.end:current.start])
		if current.source.fileIndex == previous.source.fileIndex {
			output = appendOpcode(output, opcodeRelativeCopy, current.getLength())
			output = binary.AppendVarint(output, current.source.offset-previous.getSourceEnd().offset)
		} else {
			output = appendOpcode(output, opcodeCopy, current.getLength())
			output = binary.AppendUvarint(output, uint64(current.source.fileIndex))
			output = binary.AppendUvarint(output, uint64(current.source.offset))
		}
		previous = current
	}
	return appendInsert(output, segment[previous.end:])
}

func appendInsert(output, literal []byte) []byte {
	if len(literal) == 0 {
		return output
	}
	return append(appendOpcode(output, opcodeInsert, len(literal)), literal...)
}

func appendOpcode(output []byte, opcode uint64, length int) []byte {
	return binary.AppendUvarint(output, uint64(length)<<opcodeBits|opcode)
}
