// Package checkpoint holds the stored formats of the state: a checkpoint has all of it, and a backup
// only the catalog. The archive's checkpoints are backups.
//
// Each is a line that names the format and its version, followed by an S2 stream of length-delimited
// pb.CheckpointRecord. Each block has a checksum, which is verified before its use. A CRC-32 of all
// records ends the stream, and reveals a missing block.
//
// A checkpoint's format version is its command version. That of a backup stays 4, because the `backup` command
// of v0.4.0 reads the header to protect the former file. A record of the catalog has the command version.
package checkpoint

import (
	"bufio"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	formatLine       = "chunksched %s %d\n"
	checkpointFormat = "checkpoint"
	backupFormat     = "backup"
	blockBytes       = 1 << 16
)

// Encode writes the whole state, for Decode. The caller does not hold lock, which
// excludes Apply; Encode takes it briefly, many times.
func Encode(writer io.Writer, view *placement.Checkpoint, lock sync.Locker) error {
	return encodeFormat(writer, checkpointFormat, view.CommandVersion(), joinRecords(view.CatalogRecords(lock), view.Records(lock)))
}

// EncodeCatalog is like Encode, but writes only the catalog, for DecodeCatalog.
func EncodeCatalog(writer io.Writer, view *placement.Checkpoint, lock sync.Locker) error {
	records := omitOlderHashes(view.CatalogRecords(lock))
	return encodeFormat(writer, backupFormat, catalog.BaseCommandVersion, joinRecords(records, slices.Values([]*pb.CheckpointRecord{})))
}

// omitOlderHashes keeps the last hash of the catalog's history, which is enough to continue it.
func omitOlderHashes(records iter.Seq[*pb.CatalogCheckpointRecord]) iter.Seq[*pb.CatalogCheckpointRecord] {
	return func(yield func(*pb.CatalogCheckpointRecord) bool) {
		for record := range records {
			if hashes := record.GetHeader().GetHistory().GetHashes(); len(hashes) > 1 {
				record = proto.CloneOf(record)
				record.GetHeader().GetHistory().Hashes = hashes[len(hashes)-1:]
			}
			if !yield(record) {
				return
			}
		}
	}
}

// EncodeRecords is Encode for the state that the given records describe.
func EncodeRecords(writer io.Writer, catalogRecords iter.Seq[*pb.CatalogCheckpointRecord], otherRecords iter.Seq[*pb.CheckpointRecord]) error {
	catalogLoader := catalog.NewLoader()
	for record := range catalogRecords {
		if err := catalogLoader.AddRecord(record); err != nil {
			return err
		}
	}
	stored, err := catalogLoader.Finish()
	if err != nil {
		return err
	}
	loader := placement.NewLoader(stored)
	for record := range otherRecords {
		if err := loader.Add(record); err != nil {
			return err
		}
	}
	state, err := loader.Finish()
	if err != nil {
		return err
	}
	return Encode(writer, state.BeginCheckpoint(), new(sync.Mutex))
}

func joinRecords(catalogRecords iter.Seq[*pb.CatalogCheckpointRecord], otherRecords iter.Seq[*pb.CheckpointRecord]) iter.Seq[*pb.CheckpointRecord] {
	return func(yield func(*pb.CheckpointRecord) bool) {
		contents := &pb.CheckpointRecord_Catalog{}
		wrapper := &pb.CheckpointRecord{Record: contents}
		for contents.Catalog = range catalogRecords {
			if !yield(wrapper) {
				return
			}
		}
		for record := range otherRecords {
			if !yield(record) {
				return
			}
		}
		yield(&pb.CheckpointRecord{Record: &pb.CheckpointRecord_End{End: true}})
	}
}

func encodeFormat(writer io.Writer, format string, version uint32, records iter.Seq[*pb.CheckpointRecord]) error {
	if _, err := fmt.Fprintf(writer, formatLine, format, version); err != nil {
		return err
	}
	compressor := s2.NewWriter(writer, s2.WriterConcurrency(1), s2.WriterBlockSize(blockBytes))
	buffer := bufio.NewWriterSize(compressor, blockBytes)
	checksum := crc32.NewIEEE()
	for record := range records {
		// Unlike protodelim.MarshalTo, this allocates nothing for a record that fits the buffer.
		size := proto.Size(record)
		data, err := proto.MarshalOptions{UseCachedSize: true, Deterministic: true}.MarshalAppend(protowire.AppendVarint(buffer.AvailableBuffer(), uint64(size)), record)
		if err == nil {
			checksum.Write(data[len(data)-size:])
			_, err = buffer.Write(data)
		}
		if err != nil {
			return err
		}
	}
	_, _ = buffer.Write(checksum.Sum(nil)) // Flush returns its error.
	if err := buffer.Flush(); err != nil {
		return err
	}
	return compressor.Close()
}
