package compaction

import (
	"bytes"
	"encoding/base64"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
)

// pyarrow and polars convert a file's values to the Arrow schema in its metadata, which has time zones, the sizes of
// lists, the categories of enums and the index types of dictionaries. A merged file has that of its first source.

const (
	arrowSchemaMetadataKey = "ARROW:schema"
	// A dictionary index of minSafeIndexBitWidth bits cannot overflow in a merged row group.
	minSafeIndexBitWidth = 32
)

// decodeArrowFields fails for a type that the library lacks, such as polars' Int128.
func decodeArrowFields(encoded string) (_ []arrow.Field, err error) {
	defer recoverAsError(&err)
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	reader, err := ipc.NewReader(bytes.NewReader(message))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema().Fields(), nil
}

// writeArrowLayout omits the schema's own metadata, such as the row count of pandas, if it can decode the schema.
func writeArrowLayout(output io.Writer, file *parquet.File) error {
	encoded, _ := file.Lookup(arrowSchemaMetadataKey)
	fields, err := decodeArrowFields(encoded)
	if err != nil {
		_, err = io.WriteString(output, encoded)
		return err
	}
	return ipc.NewWriter(output, ipc.WithSchema(arrow.NewSchema(fields, nil))).Close()
}

// needsOriginalDictionaries reports whether a reader could fail on a merged dictionary, because its index overflows,
// or could find another order of its categories. It assumes so for an Arrow schema that it cannot decode.
func needsOriginalDictionaries(file *parquet.File) bool {
	encoded, hasSchema := file.Lookup(arrowSchemaMetadataKey)
	fields, err := decodeArrowFields(encoded)
	return hasSchema && (err != nil || slices.ContainsFunc(fields, hasNarrowOrOrderedDictionary))
}

func hasNarrowOrOrderedDictionary(field arrow.Field) bool {
	switch fieldType := field.Type.(type) {
	case *arrow.DictionaryType:
		return fieldType.Ordered || fieldType.BitWidth() < minSafeIndexBitWidth
	case arrow.NestedType:
		return slices.ContainsFunc(fieldType.Fields(), hasNarrowOrOrderedDictionary)
	}
	return false
}
