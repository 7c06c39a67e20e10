package catalog

import (
	"path"
	"strings"
	"unique"

	"github.com/fathom-archive/chunksched/internal/base/varints"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the stored form of a version's tables. Their names are shared by many versions: each file name, or
// nothing for a plain chunk, followed by tableNameEnd. Each table has two varints in versionRow.packed: its rows and
// its size.

const (
	tableNameEnd    = "/"
	numbersPerTable = 2
)

// HasTables reports whether the version's row counts are known. Its holders confirm those of a pending version.
func (v Version) HasTables() bool { return v.getCommon().tableNames != "" }

// Tables returns the value of pb.ChunkSpec.Tables.
func (v Version) Tables() (tables []*pb.TableSummary) {
	if !v.HasTables() {
		return nil
	}
	numbers, _ := v.splitPacked()
	reader := varints.Reader{Unread: []byte(numbers)}
	for fileName := range strings.SplitSeq(strings.TrimSuffix(v.getCommon().tableNames, tableNameEnd), tableNameEnd) {
		tables = append(tables, &pb.TableSummary{
			Name: strings.TrimSuffix(fileName, path.Ext(fileName)), Format: format.GetByExtension(fileName),
			RowCount: int64(reader.ReadUint()), Size: int64(reader.ReadUint()),
		})
	}
	return tables
}

// setTables takes tables that have passed format.ValidateStatedTables.
func (v Version) setTables(tables []*pb.TableSummary) {
	if len(tables) == 0 && !v.HasTables() {
		return
	}
	var names, numbers []byte
	for _, table := range tables {
		if table.GetName() != "" {
			names = append(names, format.Table{Name: table.GetName(), Format: table.GetFormat()}.GetFileName()...)
		}
		names, numbers = append(
			names,
			tableNameEnd...), varints.Append(
			numbers,
			uint64(table.GetRowCount()),
			uint64(table.GetSize()),
		)
	}
	_, urlSuffix := v.splitPacked()
	common := v.getCommon()
	common.tableNames = string(names)
	v.common, v.packed = unique.Make(common), string(numbers)+urlSuffix
}

func (v Version) splitPacked() (tableNumbers, urlSuffix string) {
	const continuationBit = 0x80
	length := 0
	for count := numbersPerTable * strings.Count(v.getCommon().tableNames, tableNameEnd); count > 0 && length < len(v.packed); length++ {
		if v.packed[length]&continuationBit == 0 {
			count--
		}
	}
	return v.packed[:length], v.packed[length:]
}

// parseTables follows the resolution of the format, which determines what requested may state.
func (v Version) parseTables(requested []*pb.TableSummary) error {
	if v.Format() != format.JSONLines && !format.HasSchema(v.Format()) || len(requested) == 0 {
		return nil
	}
	if err := format.ValidateStatedTables(requested, v.Format()); err != nil {
		return Errorf(Invalid, "chunk %s: %v", v.getKeys(), err)
	}
	v.setTables(requested)
	return nil
}
