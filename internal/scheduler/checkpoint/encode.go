// Package checkpoint holds the stored formats of the state: a checkpoint has all of it, and a backup
// only the catalog. The archive's checkpoints are backups.
//
// Each is a line that names the format and its version, followed by a gzip stream of length-delimited
// pb.CheckpointRecord. The format version is the command version.
package checkpoint

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	formatLine       = "chunksched %s %d\n"
	checkpointFormat = "checkpoint"
	backupFormat     = "backup"
)

// Encode writes the whole state, for Decode. The caller does not hold lock, which
// excludes Apply; Encode takes it briefly, many times.
func Encode(writer io.Writer, view *placement.Checkpoint, lock sync.Locker) error {
	return EncodeRecords(writer, view.CatalogRecords(lock), view.Records(lock))
}

// EncodeCatalog is like Encode, but writes only the catalog, for DecodeCatalog.
func EncodeCatalog(writer io.Writer, view *placement.Checkpoint, lock sync.Locker) error {
	return encodeFormat(writer, backupFormat, joinRecords(view.CatalogRecords(lock), slices.Values([]*pb.CheckpointRecord{})))
}

// EncodeRecords writes a checkpoint that has the given records, for Decode.
func EncodeRecords(writer io.Writer, catalogRecords iter.Seq[*pb.CatalogCheckpointRecord], otherRecords iter.Seq[*pb.CheckpointRecord]) error {
	return encodeFormat(writer, checkpointFormat, joinRecords(catalogRecords, otherRecords))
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

func encodeFormat(writer io.Writer, format string, records iter.Seq[*pb.CheckpointRecord]) error {
	if _, err := fmt.Fprintf(writer, formatLine, format, placement.CommandVersion); err != nil {
		return err
	}
	compressor, err := gzip.NewWriterLevel(writer, gzip.BestSpeed)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(compressor, 1<<16)
	for record := range records {
		// Unlike protodelim.MarshalTo, this allocates nothing for a record that fits the buffer.
		data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(protowire.AppendVarint(buffer.AvailableBuffer(), uint64(proto.Size(record))), record)
		if err == nil {
			_, err = buffer.Write(data)
		}
		if err != nil {
			return err
		}
	}
	if err := buffer.Flush(); err != nil {
		return err
	}
	return compressor.Close()
}
