package format

import (
	"encoding/binary"
	"errors"
	"io"
	"regexp"
	"slices"

	parquetfile "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquet "github.com/parquet-go/parquet-go/format"
)

// A writer without a schema gives a column without values the type NULL, and readers of several files fail if the
// first one has that. This file gives such columns the types of another file. journal/null-columns.md explains why.

var nullTypePattern = regexp.MustCompile(`\bNULL\b`)

// HasNullType reports whether a column, or a field in one, may have the type NULL.
func (s Schema) HasNullType() bool {
	for _, columnType := range s {
		if nullTypePattern.MatchString(columnType) {
			return true
		}
	}
	return false
}

// typedColumn is a column of the result.
type typedColumn struct {
	// source is the index of the original column, which has its levels.
	source int
	// element is nil if that column stays.
	element       *parquet.SchemaElement
	path          []string
	hasRepetition bool
}

// schemaTyper builds the schema of the result.
type schemaTyper struct {
	elements    []parquet.SchemaElement
	columns     []typedColumn
	sourceCount int
}

// addNode takes the reference's node for the same field, or the zero value. isAdopted marks a node of the reference.
func (t *schemaTyper) addNode(node, reference SchemaNode, column typedColumn, isAdopted bool) {
	element := *node.SchemaElement
	isNull := !isAdopted && len(node.Children) == 0 && node.GetAnnotation() == "NULL"
	if isNull && reference.SchemaElement != nil && reference.GetAnnotation() != "NULL" &&
		node.RepetitionType.V == parquet.Optional {
		adopted := *reference.SchemaElement
		adopted.Name, adopted.RepetitionType = node.Name, node.RepetitionType
		t.addNode(SchemaNode{SchemaElement: &adopted, Children: reference.Children}, SchemaNode{}, column, true)
		t.sourceCount++
		return
	}
	if t.elements = append(t.elements, element); len(t.elements) > 1 {
		column.path = append(slices.Clip(column.path), node.Name)
		column.hasRepetition = column.hasRepetition || node.RepetitionType.V == parquet.Repeated
	}
	if column.source = t.sourceCount; node.Type.Valid && len(node.Children) == 0 {
		if isAdopted {
			column.element = &element
		} else {
			t.sourceCount++
		}
		t.columns = append(t.columns, column)
	}
	for _, child := range node.Children {
		var counterpart SchemaNode
		for _, candidate := range reference.Children {
			// Writers name the groups inside a list differently.
			if candidate.Name == child.Name || len(reference.Children) == 1 && len(node.Children) == 1 {
				counterpart = candidate
			}
		}
		t.addNode(child, counterpart, column, isAdopted)
	}
}

func readWholeFooter(file *io.SectionReader) (_ *parquet.FileMetaData, root SchemaNode, offset int64, _ error) {
	footer, release, err := readFooter(file)
	if err != nil {
		return nil, root, 0, err
	}
	defer release()
	metadata := &parquet.FileMetaData{}
	if _, err := DecodeThrift(footer, metadata); err != nil {
		return nil, root, 0, newParquetError("its footer cannot be decoded: %.200v", err)
	}
	root, _, err = parseSchemaTree(metadata.Schema, 0)
	return metadata, root, file.Size() - int64(len(footer)+4+len(parquetMagic)), err
}

// TypeNullColumns copies a Parquet file. Each column of the type NULL gets the type that reference has for it, if any.
// The other columns keep their bytes and offsets.
func TypeNullColumns(output io.Writer, file, reference *io.SectionReader) error {
	metadata, root, footerOffset, err := readWholeFooter(file)
	if err != nil {
		return err
	}
	referenceMetadata, referenceRoot, _, err := readWholeFooter(reference)
	if err != nil {
		return err
	}
	var typer schemaTyper
	typer.addNode(root, referenceRoot, typedColumn{}, false)
	if !slices.ContainsFunc(typer.columns, func(column typedColumn) bool { return column.element != nil }) {
		_, err := io.Copy(output, io.NewSectionReader(file, 0, file.Size()))
		return err
	}
	opened, err := parquetfile.OpenFile(file, file.Size(),
		parquetfile.SkipPageIndex(true), parquetfile.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	var tail []byte
	for index := range metadata.RowGroups {
		group := &metadata.RowGroups[index]
		if len(group.Columns) != typer.sourceCount {
			return newParquetError("row group %d has %d of %d columns", index, len(group.Columns), typer.sourceCount)
		}
		var chunks []parquet.ColumnChunk
		for _, column := range typer.columns {
			chunk := group.Columns[column.source]
			if column.element != nil {
				page, entryCount, err := encodeNullPage(opened.RowGroups()[index].ColumnChunks()[column.source], column)
				if err != nil {
					return err
				}
				chunk = parquet.ColumnChunk{MetaData: parquet.ColumnMetaData{
					Type: column.element.Type.V, Encoding: []parquet.Encoding{parquet.Plain, parquet.RLE},
					PathInSchema: column.path, NumValues: entryCount, DataPageOffset: footerOffset + int64(len(tail)),
					TotalUncompressedSize: int64(len(page)), TotalCompressedSize: int64(len(page)),
				}}
				tail = append(tail, page...)
			}
			chunks = append(chunks, chunk)
		}
		// The sorting columns have indexes, which may have moved.
		group.Columns, group.SortingColumns = chunks, nil
	}
	root.annotateDurations(metadata.KeyValueMetadata)
	needsArrowSchema := root.describeChildren().needsArrowSchema()
	if hasArrowSchema := typer.replaceSchema(metadata, referenceMetadata); needsArrowSchema && !hasArrowSchema {
		return newParquetError("a duration or a 128-bit integer needs an Arrow schema, and reference's differs")
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	if err != nil {
		return err
	}
	tail = append(binary.LittleEndian.AppendUint32(append(tail, footer...), uint32(len(footer))), parquetMagic...)
	if _, err := io.Copy(output, io.NewSectionReader(file, 0, footerOffset)); err != nil {
		return err
	}
	_, err = output.Write(tail)
	return err
}

// replaceSchema removes the Arrow schema, which has the type NULL too. It adds that of reference if all other fields
// are equal, and reports whether they are.
func (t *schemaTyper) replaceSchema(metadata, reference *parquet.FileMetaData) (hasArrowSchema bool) {
	canAdopt := canAdoptArrowSchema(metadata, reference)
	if formerOrders := metadata.ColumnOrders; len(formerOrders) == t.sourceCount {
		metadata.ColumnOrders = nil
		for _, column := range t.columns {
			metadata.ColumnOrders = append(metadata.ColumnOrders, formerOrders[column.source])
		}
	}
	metadata.Schema, metadata.KeyValueMetadata = t.elements, slices.DeleteFunc(metadata.KeyValueMetadata, isArrowSchema)
	isSameField := func(a, b parquet.SchemaElement) bool {
		return a.Name == b.Name && a.RepetitionType == b.RepetitionType && a.NumChildren == b.NumChildren
	}
	if !canAdopt || !slices.EqualFunc(t.elements[1:], reference.Schema[1:], isSameField) {
		return false
	}
	index := slices.IndexFunc(reference.KeyValueMetadata, isArrowSchema)
	metadata.KeyValueMetadata = append(metadata.KeyValueMetadata, reference.KeyValueMetadata[index])
	return true
}

// levelRuns encodes levels in the hybrid of run-length encoding and bit packing, as runs only.
type levelRuns struct {
	encoded      []byte
	level, count int
}

func (r *levelRuns) addLevel(level int) {
	if level != r.level {
		r.endRun()
	}
	r.level, r.count = level, r.count+1
}

func (r *levelRuns) endRun() {
	if r.count > 0 {
		r.encoded, r.count = append(binary.AppendUvarint(r.encoded, uint64(r.count)<<1), byte(r.level)), 0
	}
}

func (r *levelRuns) appendSection(output []byte) []byte {
	r.endRun()
	return append(binary.LittleEndian.AppendUint32(output, uint32(len(r.encoded))), r.encoded...)
}

// encodeNullPage returns one page with the levels of source. The original pages have a dictionary, which Booleans
// cannot have, and their levels may be too narrow.
func encodeNullPage(source parquetfile.ColumnChunk, column typedColumn) (page []byte, entryCount int64, _ error) {
	var repetitions, definitions levelRuns
	reader, values := parquetfile.NewColumnChunkValueReader(source), make([]parquetfile.Value, 1024)
	defer reader.Close()
	for err := error(nil); !errors.Is(err, io.EOF); {
		var count int
		if count, err = reader.ReadValues(values); err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, err
		}
		for _, value := range values[:count] {
			if !value.IsNull() {
				return nil, 0, newParquetError("a column of the type NULL has a value")
			}
			repetitions.addLevel(value.RepetitionLevel())
			definitions.addLevel(value.DefinitionLevel())
		}
		entryCount += int64(count)
	}
	if entryCount != source.NumValues() || int64(int32(entryCount)) != entryCount {
		return nil, 0, newParquetError("a column of the type NULL has %d of %d entries", entryCount, source.NumValues())
	}
	var data []byte
	if column.hasRepetition {
		data = repetitions.appendSection(data)
	}
	data = definitions.appendSection(data)
	header := parquet.PageHeader{UncompressedPageSize: int32(len(data)), CompressedPageSize: int32(len(data))}
	header.DataPageHeader.Valid, header.DataPageHeader.V = true, parquet.DataPageHeader{
		NumValues: int32(entryCount), DefinitionLevelEncoding: parquet.RLE, RepetitionLevelEncoding: parquet.RLE,
	}
	page, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	return append(page, data...), entryCount, err
}
