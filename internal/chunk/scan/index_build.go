package scan

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/index"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// These limit the fields that an index's header describes. A filter on another one reads pages.
const maxHeaderFieldCount, maxHeaderFieldsSize = 1024, index.MaxHeaderSize * 3 / 4

// buildPieceRowCount divides large row groups among the processors. Tests lower it.
var buildPieceRowCount int64 = 128 << 10

// builtPiece is the part of an index.Table that one task has read.
type builtPiece struct {
	index.Table
	// fields is used only for JSON Lines.
	fields fieldSummary
}

// BuildIndex returns the index of a table for fields, which are results of ParseField. checksum is the table's CRC-32.
// It uses all processors, and about 100 bytes of memory for each row.
func BuildIndex(
	ctx context.Context,
	source Source,
	checksum uint32,
	keyField string,
	fields []Condition,
) ([]byte, error) {
	processorCount := runtime.GOMAXPROCS(0)
	table, err := openLocalTable(ctx, newLocalResources(), source, keyField)
	defer table.closeTable()
	if err != nil {
		return nil, err
	}
	header := &pb.IndexHeader{
		TableSize:     source.File.Size(),
		TableChecksum: checksum,
		IsParquet:     source.IsParquet,
		KeyField:      keyField,
	}
	for _, field := range fields {
		header.Indexes = append(header.Indexes, &pb.FieldIndex{Path: field.Path, Element: field.Element})
	}
	if len(table.groups) > 0 {
		if err := table.parquet.checkIndexedFields(fields); err != nil {
			return nil, err
		}
		table.parquet.keyRange = span{math.MinInt64, math.MaxInt64}
		header.RowGroupCount, header.Fields = int64(len(table.groups)), table.parquet.describeFields()
		header.OmitsUnreadableFields = len(table.parquet.outputs) < len(table.parquet.root.children)
	}
	pieces, tasks := table.planBuild(fields)
	if err := table.runPieces(tasks, processorCount); err != nil {
		return nil, err
	}
	var whole builtPiece
	rowCount := 0
	for _, piece := range pieces {
		rowCount += len(piece.Rows)
	}
	whole.Rows, whole.ValueHashes = make([]index.RowSummary, 0, rowCount), make([]uint64, 0, rowCount*len(fields))
	for _, piece := range pieces {
		whole.Rows, whole.ValueHashes = append(
			whole.Rows,
			piece.Rows...), append(
			whole.ValueHashes,
			piece.ValueHashes...)
		whole.fields.addSummary(&piece.fields)
		*piece = builtPiece{}
	}
	if !source.IsParquet {
		header.Fields = whole.fields.describeFields(int64(rowCount))
	}
	truncateDescriptions(header)
	return index.Build(header, whole.Table)
}

// truncateDescriptions applies the limits to header.Fields. It keeps the indexed fields, and the structs around them.
func truncateDescriptions(header *pb.IndexHeader) {
	var indexed, others []*pb.TableField
	for _, description := range header.Fields {
		if slices.ContainsFunc(header.Indexes, func(field *pb.FieldIndex) bool {
			return slices.Equal(field.Path[:min(len(field.Path), len(description.Path))], description.Path)
		}) {
			indexed = append(indexed, description)
		} else {
			others = append(others, description)
		}
	}
	ordered, size := slices.Concat(indexed, others), 0
	for number, description := range ordered {
		if size += proto.Size(description); size > maxHeaderFieldsSize || number == maxHeaderFieldCount {
			header.Fields, header.OmitsFields = ordered[:number], true
			return
		}
	}
}

// planBuild returns tasks that fill the pieces, both in the order of the file.
func (t *localTable) planBuild(fields []Condition) (pieces []*builtPiece, tasks []task) {
	addPiece := func(readRows func(*job, *builtPiece) error) {
		piece := &builtPiece{}
		pieces, tasks = append(pieces, piece), append(tasks, func(j *job) error { return readRows(j, piece) })
	}
	if t.parquet == nil {
		for _, segment := range listSegments(span{0, t.source.File.Size()}) {
			addPiece(func(j *job, piece *builtPiece) error {
				hasher := newValueHasher(fields, t.scan.KeyField)
				return t.visitSegment(j, segment, func(key int64, row []byte) (err error) {
					piece.fields.addObject(row, key, int64(len(piece.Rows)), 1)
					piece.ValueHashes, err = hasher.appendHashes(piece.ValueHashes, row)
					return cmp.Or(err, piece.addRow(key, row))
				})
			})
		}
	}
	for _, group := range t.groups {
		rowCount := t.parquet.footer.RowGroups[group.index].NumRows
		for start := int64(0); start < rowCount; start += buildPieceRowCount {
			addPiece(func(j *job, piece *builtPiece) error {
				g, err := t.startGroupScan(j, group.index, piece.addRow)
				if err != nil {
					return err
				}
				count := min(buildPieceRowCount, rowCount-start)
				g.selection, piece.Rows = []span{{start, start + count}}, make([]index.RowSummary, 0, count)
				piece.ValueHashes = make([]uint64, int(count)*len(fields))
				hashValues := func() error { return g.hashValues(fields, piece.ValueHashes) }
				return g.sendSelection(func() error { return g.prefetchColumns(g.key) }, g.readKeys, hashValues)
			})
		}
	}
	return pieces, tasks
}

// addRow is a keyedRowVisitor.
func (p *builtPiece) addRow(key int64, row []byte) error {
	p.Rows = append(p.Rows, index.RowSummary{Key: key, Size: int64(len(row)), Hash: sha256.Sum256(row)})
	return nil
}

// hashValues sets the index.Table.ValueHashes of the selection. Parsing the rows' JSON takes five times as long.
func (g *groupScan) hashValues(fields []Condition, hashes []uint64) error {
	for number := range fields {
		condition, err := g.root.resolveCondition(&fields[number])
		if err == nil {
			g.readers[condition.column.firstColumn].keepsPages = true
			err = g.prefetchColumns(condition.column)
		}
		if err != nil {
			return err
		}
		var text []byte
		position := number
		err = g.narrowSelection(condition.column, func(entries *cursor) (bool, error) {
			hasElement, err := entries.seekElement(condition.element)
			if text = text[:0]; hasElement && !entries.isNull() {
				// The row of a value without JSON fails.
				text, _ = condition.column.valueType.appendJSON(text, entries.getValue())
			}
			hashes[position], position = index.HashValue(text), position+len(fields)
			return true, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkIndexedFields refuses a field that no condition could look up.
func (p *parquetFile) checkIndexedFields(fields []Condition) error {
	for _, field := range fields {
		converted, err := p.root.resolveCondition(&field)
		if err == nil { // The rows lack a struct with an unreadable field.
			_, err = p.root.findField(field.Path[0])
		}
		if err == nil && converted.column.valueType.parse == nil {
			err = newError(ErrWrongType, "where does not compare the type %s", converted.column.valueType.name)
		}
		if err != nil {
			return fmt.Errorf("the index of field %.80q: %w", field.FormatField(), err)
		}
	}
	return nil
}

// describeFields lists the fields outside lists, the outer ones first.
func (p *parquetFile) describeFields() (described []*pb.TableField) {
	var fields []*field
	addChildren := func(parent *field, path []string) {
		for _, child := range parent.children {
			description := describeField(child, false)
			description.Path = append(slices.Clip(path), child.name)
			for _, group := range p.footer.RowGroups {
				end := min(child.endColumn, len(group.Columns))
				for _, column := range group.Columns[min(child.firstColumn, end):end] {
					description.StoredSize += column.MetaData.TotalCompressedSize
				}
			}
			fields, described = append(fields, child), append(described, description)
		}
	}
	addChildren(&field{children: p.outputs}, nil)
	for number := 0; number < len(fields); number++ {
		addChildren(fields[number], described[number].Path)
	}
	return described
}

// describeField omits the children of a struct outside lists, which have their own descriptions.
func describeField(f *field, isInList bool) *pb.TableField {
	description := &pb.TableField{IsList: f.element != nil}
	switch scalar := cmp.Or(f.element, f); {
	case scalar.valueType != nil:
		description.Type = scalar.valueType.description
	case f.element != nil:
		description.Element = describeField(f.element, true)
	case isInList:
		for _, child := range f.children {
			described := describeField(child, true)
			described.Path, description.Children = []string{child.name}, append(description.Children, described)
		}
	}
	return description
}
