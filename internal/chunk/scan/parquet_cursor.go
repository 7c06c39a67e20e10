package scan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"sort"

	parquet "github.com/parquet-go/parquet-go/format"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
)

// cursor moves forward over the entries of a column, each of which is a value, a null or an empty list.
type cursor struct {
	column *columnReader
	// offset is that of the next page.
	offset int64
	// nextRow is the number of rows whose first entry has been passed.
	nextRow int64

	dictionary      values
	dictionaryBytes []byte
	hasDictionary   bool
	// unreadDictionary is that of a local file, until a page uses it.
	unreadDictionary *storedPage

	// The current page has entryCount entries. position entries and valueIndex values have been passed.
	entryCount, position, valueIndex int
	// definitions is used only if hasNulls, and repetitions only in a list.
	definitions, repetitions []uint8
	hasNulls                 bool
	// indexes replaces values if usesDictionary.
	usesDictionary bool
	indexes        []uint32
	values         values
	pageBytes      []byte
	// pageEnd is the offset after the page in pageBytes. omittedCount rows of that follow entryCount.
	pageEnd      int64
	omittedCount int
	// isASCII means that no value of the page has another byte, and isDictionaryASCII the same for the dictionary.
	isASCII, isDictionaryASCII bool
	// awaitDecompression, if not nil, must precede any change of the window.
	awaitDecompression func() error
}

func (c *columnReader) newCursor() *cursor { return &cursor{column: c, offset: c.extent.start} }

func (c *cursor) freeBuffers() {
	c.keepPage()
	buffers := [][]byte{c.dictionaryBytes, c.definitions, c.repetitions, castSlice[byte](c.indexes), c.pageBytes}
	for _, v := range []*values{&c.dictionary, &c.values} {
		buffers = append(buffers, v.decoded, castSlice[byte](v.offsets), castSlice[byte](v.prefixes), castSlice[byte](v.suffixes), castSlice[byte](v.integers))
	}
	for _, buffer := range buffers {
		c.column.job.freeBytes(buffer)
	}
	*c = cursor{}
}

func (c *cursor) getDefinitionLevel() uint8 {
	if c.hasNulls {
		return c.definitions[c.position]
	}
	return c.column.definitionLevel
}

func (c *cursor) getRepetitionLevel() uint8 {
	if c.column.repetitionLevel == 0 {
		return 0
	}
	return c.repetitions[c.position]
}

// peekRepetitionLevel returns that of the next entry, or zero at the end of the column.
func (c *cursor) peekRepetitionLevel() (uint8, error) {
	if c.column.repetitionLevel == 0 {
		return 0, nil
	}
	if hasEntry, err := c.findEntry(); !hasEntry {
		return 0, err
	}
	if c.repetitions[c.position] == 0 && c.nextRow == c.column.rowCount {
		return 0, c.column.newDefect("its levels start more than %d rows", c.column.rowCount)
	}
	return c.repetitions[c.position], nil
}

func (c *cursor) newLevelError() error {
	return c.column.newDefect("its repetition and definition levels contradict the preceding entries or the other columns of its field")
}

func (c *cursor) isNull() bool { return c.getDefinitionLevel() != c.column.definitionLevel }

// getValue requires an entry that is not null.
func (c *cursor) getValue() []byte {
	if c.usesDictionary {
		return c.dictionary.getValue(int(c.indexes[c.valueIndex]))
	}
	return c.values.getValue(c.valueIndex)
}

func (c *cursor) advance() {
	if c.getRepetitionLevel() == 0 {
		c.nextRow++
	}
	if !c.isNull() {
		c.valueIndex++
	}
	c.position++
}

// findEntry loads pages until one has an entry, and reports whether the column has any left.
func (c *cursor) findEntry() (bool, error) {
	for c.position == c.entryCount && c.offset < c.column.extent.end {
		if err := c.loadPage(c.nextRow); err != nil {
			return false, err
		}
	}
	return c.position < c.entryCount, nil
}

func (c *cursor) requireEntry() error {
	if c.position < c.entryCount {
		return nil
	}
	hasEntry, err := c.findEntry()
	if err == nil && !hasEntry {
		return c.newEndError()
	}
	return err
}

func (c *cursor) newEndError() error {
	return c.column.newDefect("it ends after %d of %d rows", c.nextRow, c.column.rowCount)
}

// isAtRow reports cheaply whether seekRow would have no effect, outside lists.
func (c *cursor) isAtRow(row int64) bool {
	return row == c.nextRow && c.position < c.entryCount && c.column.repetitionLevel == 0
}

// seekRow moves to the first entry of a row that is not before nextRow.
func (c *cursor) seekRow(row int64) error {
	if c.nextRow > row {
		return c.column.newDefect("its rows do not align with those of the other columns")
	}
	for {
		if c.column.repetitionLevel > 0 {
			for c.position < c.entryCount && (c.nextRow < row || c.repetitions[c.position] != 0) {
				c.advance()
			}
		} else if count := int(min(row-c.nextRow, int64(c.entryCount-c.position))); count > 0 {
			c.valueIndex += c.countValues(c.position, count)
			c.position, c.nextRow = c.position+count, c.nextRow+int64(count)
		}
		if c.position < c.entryCount {
			return nil
		}
		if c.offset >= c.column.extent.end {
			return c.newEndError()
		}
		if err := c.loadPage(row); err != nil {
			return err
		}
	}
}

// seekElement moves from the first entry of a row to a position in its list of scalars, and reports whether
// the list reaches it.
func (c *cursor) seekElement(position uint32) (bool, error) {
	for range position {
		c.advance()
		if repetition, err := c.peekRepetitionLevel(); err != nil || repetition == 0 {
			return false, err
		}
	}
	return true, nil
}

// countEqualValues returns the length of the run that starts at the current entry, within a page that has no nulls.
func (c *cursor) countEqualValues() int {
	end := c.position + 1
	if c.usesDictionary {
		// A block equals itself shifted by one only if all its indexes are equal.
		const blockSize = 32
		for end+blockSize <= c.entryCount &&
			bytes.Equal(castSlice[byte](c.indexes[end-1:][:blockSize]), castSlice[byte](c.indexes[end:][:blockSize])) {
			end += blockSize
		}
		for end < c.entryCount && c.indexes[end] == c.indexes[c.position] {
			end++
		}
		return end - c.position
	}
	for value := c.getValue(); end < c.entryCount && bytes.Equal(c.values.getValue(end), value); {
		end++
	}
	return end - c.position
}

func (c *cursor) countValues(position, entryCount int) int {
	if !c.hasNulls {
		return entryCount
	}
	return bytes.Count(c.definitions[position:][:entryCount], []byte{c.column.definitionLevel})
}

// loadPage follows the end of the current page. It skips a page that ends before row, and so may load no entry.
func (c *cursor) loadPage(row int64) error {
	column := c.column
	if err := column.job.yieldProcessor(); err != nil {
		return err
	}
	if c.awaitDecompression != nil {
		if err := c.awaitDecompression(); err != nil {
			return err
		}
	}
	c.keepPage()
	c.nextRow, c.omittedCount = c.nextRow+int64(c.omittedCount), 0
	var indexedRows span
	if pages := column.pages; len(pages) > 0 && c.offset >= pages[0].Offset {
		number := sort.Search(len(pages), func(index int) bool { return pages[index].FirstRowIndex > row }) - 1
		page := pages[number]
		if page.Offset < c.offset || page.Offset == c.offset && page.FirstRowIndex != c.nextRow {
			return column.newDefect("its offset index contradicts its pages")
		}
		c.offset, c.nextRow, indexedRows = page.Offset, page.FirstRowIndex, column.getPageRows(number)
	}
	header, dataOffset, err := column.readPageHeader(c.offset)
	if err != nil {
		return err
	}
	if c.offset == column.extent.start && header.Type == parquet.DictionaryPage {
		column.dictionaryHeaderSize = dataOffset - c.offset
	}
	c.offset = dataOffset + int64(header.CompressedPageSize)
	page := &storedPage{header, dataOffset}
	encoding, count := format.GetPageEncoding(&header)
	switch {
	case header.Type == parquet.IndexPage:
		return nil
	case count < 0:
		return column.newDefect("a page has %d values", count)
	case header.Type == parquet.DictionaryPage && header.DictionaryPageHeader.Valid && !c.hasDictionary:
		if c.hasDictionary = true; column.job.scan.isLocal {
			c.unreadDictionary = page
			return nil
		}
	case header.Type == parquet.DataPage && header.DataPageHeader.Valid, header.Type == parquet.DataPageV2 && header.DataPageHeaderV2.Valid:
		if indexedRows.end > 0 && int64(count) != indexedRows.end-indexedRows.start {
			return column.newDefect("a page has %d rows, and its offset index states %d", count, indexedRows.end-indexedRows.start)
		}
		if count == 0 || column.repetitionLevel == 0 && c.nextRow+int64(count) <= row {
			c.nextRow += int64(count)
			return nil
		}
		if column.repetitionLevel > 0 {
			if isSkipped, err := c.skipListPage(page, int(count), row); isSkipped || err != nil {
				return err
			}
		}
		if dictionary := c.unreadDictionary; dictionary != nil && isDictionaryEncoding(encoding) {
			c.unreadDictionary = nil
			if err := c.decodePage(dictionary); err != nil {
				return err
			}
		}
	default:
		return column.newDefect("a page of type %d is unexpected", header.Type)
	}
	return c.decodePage(page)
}

func (c *cursor) decodePage(page *storedPage) error {
	column, header := c.column, &page.header
	encoding, count := format.GetPageEncoding(header)
	data, err := column.readAt(page.dataOffset, int64(header.CompressedPageSize))
	if err != nil {
		return err
	}
	defer column.releaseWindow(c.offset)
	data = data[:header.CompressedPageSize]
	if err := format.CheckPageChecksum(header, func() uint32 { return crc32.ChecksumIEEE(data) }); err != nil {
		return column.newDefect("%v", err)
	}
	if header.Type == parquet.DictionaryPage {
		return column.convertDecodingError(c.decodeDictionary(header, data, encoding, int(count)))
	}
	c.pageEnd = c.offset
	neededCount := c.countNeededEntries(encoding, int(count))
	c.omittedCount = int(count) - neededCount
	if c.omittedCount > 0 && c.decodeDataPage(header, data, neededCount, float64(neededCount)/float64(count)) == nil {
		return nil
	}
	if err := c.decodeDataPage(header, data, neededCount, 1); err != nil {
		return column.convertDecodingError(err)
	}
	c.startDecompression()
	return nil
}

// decompress sets *buffer to size bytes.
func (c *cursor) decompress(buffer *[]byte, data []byte, size int, codec parquet.CompressionCodec) error {
	if err := resizeSlice(c.column.job, buffer, size); err != nil || size == 0 {
		return err
	}
	page, err := format.DecompressPage(*buffer, data, codec)
	if err == nil && len(page) != size {
		return fmt.Errorf("a page has %d bytes, expected %d", len(page), size)
	}
	return err
}

func (c *cursor) decodeDictionary(header *parquet.PageHeader, data []byte, encoding parquet.Encoding, count int) error {
	if err := c.decompress(&c.dictionaryBytes, data, int(header.UncompressedPageSize), c.column.metadata.MetaData.Codec); err != nil {
		return err
	}
	if isDictionaryEncoding(encoding) {
		encoding = parquet.Plain
	}
	err := c.dictionary.decode(c.column.job, c.column.valueType, encoding, c.dictionaryBytes, count)
	c.isDictionaryASCII = err == nil && c.isWorthCheckingText() && isASCII(c.dictionary.data)
	return err
}

// isWorthCheckingText reports whether all values are strings for the output. One check of their page is then faster.
func (c *cursor) isWorthCheckingText() bool {
	return c.column.valueType.isText && c.column.isLastUse && c.column.hasOneLongSelection()
}

func (c *columnReader) hasOneLongSelection() bool {
	return len(c.selected) == 1 && c.selected[0].end-c.selected[0].start >= yieldRowCount
}

func isASCII(data []byte) bool {
	var union uint64
	for ; len(data) >= 32; data = data[32:] {
		union |= binary.LittleEndian.Uint64(data) | binary.LittleEndian.Uint64(data[8:]) |
			binary.LittleEndian.Uint64(data[16:]) | binary.LittleEndian.Uint64(data[24:])
	}
	for _, character := range data {
		union |= uint64(character)
	}
	return union&0x8080808080808080 == 0
}

func isDictionaryEncoding(encoding parquet.Encoding) bool {
	return encoding == parquet.RLEDictionary || encoding == parquet.PlainDictionary //nolint:staticcheck // Writers still use PlainDictionary.
}

// decodeDataPage decodes the first entryCount entries. It may fail if fraction of the page does not have them.
func (c *cursor) decodeDataPage(header *parquet.PageHeader, data []byte, entryCount int, fraction float64) error {
	column := c.column
	encoding, _ := format.GetPageEncoding(header)
	repetitions, definitions, data, err := c.splitPage(header, data, fraction)
	if err == nil {
		err = decodeLevels(column.job, &c.repetitions, repetitions, column.repetitionLevel, entryCount)
	}
	if err == nil {
		err = decodeLevels(column.job, &c.definitions, definitions, column.definitionLevel, entryCount)
	}
	if err != nil {
		return err
	}
	c.entryCount, c.position, c.valueIndex, c.hasNulls = entryCount, 0, 0, column.definitionLevel > 0
	if c.nextRow == 0 && c.getRepetitionLevel() != 0 {
		return errors.New("its levels start inside a row")
	}
	valueCount := c.countValues(0, entryCount)
	c.hasNulls, c.usesDictionary = valueCount < entryCount, isDictionaryEncoding(encoding) && valueCount > 0
	if c.isASCII = c.isDictionaryASCII; !c.usesDictionary {
		err := c.values.decode(column.job, column.valueType, encoding, data, valueCount)
		c.isASCII = err == nil && c.isWorthCheckingText() && isASCII(c.values.data)
		return err
	}
	const maxBitWidth = 32
	if len(data) == 0 || data[0] > maxBitWidth {
		return errors.New("the width of the dictionary indexes is invalid")
	}
	if err := resizeSlice(column.job, &c.indexes, valueCount); err != nil {
		return err
	}
	highest, err := decodeRuns(c.indexes, data[1:], int(data[0]))
	if err == nil && int64(highest) >= int64(c.dictionary.count) {
		return errors.New("an index exceeds the dictionary")
	}
	return err
}

// splitPage returns the decompressed sections of a data page.
func (c *cursor) splitPage(
	header *parquet.PageHeader,
	data []byte,
	fraction float64,
) (repetitions, definitions, content []byte, err error) {
	codec, size := c.column.metadata.MetaData.Codec, int(header.UncompressedPageSize)
	if header.Type == parquet.DataPageV2 {
		details := &header.DataPageHeaderV2.V
		repetitionSize, definitionSize := int(details.RepetitionLevelsByteLength), int(details.DefinitionLevelsByteLength)
		levelSize := repetitionSize + definitionSize
		if repetitionSize < 0 || definitionSize < 0 || levelSize > min(len(data), size) {
			return nil, nil, nil, errTruncatedPage
		}
		if details.IsCompressed.Valid && !details.IsCompressed.V {
			codec = parquet.Uncompressed
		}
		err = c.decompressData(data[levelSize:], size-levelSize, codec, fraction)
		return data[:repetitionSize], data[repetitionSize:levelSize], c.pageBytes, err
	}
	err = c.decompressData(data, size, codec, fraction)
	content = c.pageBytes
	cutLevels := func(maxLevel uint8, encoding parquet.Encoding) (levels []byte) {
		if maxLevel > 0 && err == nil && encoding != parquet.RLE {
			err = fmt.Errorf("the encoding %s is not supported for levels", encoding)
		} else if maxLevel > 0 && err == nil {
			levels, content, err = cutLengthPrefixed(content)
		}
		return levels
	}
	repetitions = cutLevels(c.column.repetitionLevel, header.DataPageHeader.V.RepetitionLevelEncoding)
	definitions = cutLevels(c.column.definitionLevel, header.DataPageHeader.V.DefinitionLevelEncoding)
	return repetitions, definitions, content, err
}

func decodeLevels(j *job, levels *[]uint8, data []byte, maxLevel uint8, count int) error {
	if maxLevel == 0 {
		return nil
	}
	if err := resizeSlice(j, levels, count); err != nil {
		return err
	}
	highest, err := decodeRuns(*levels, data, bits.Len8(maxLevel))
	if err == nil && highest > maxLevel {
		return fmt.Errorf("a level exceeds %d", maxLevel)
	}
	return err
}
