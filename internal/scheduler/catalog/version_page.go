package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"unique"

	"github.com/fathom-archive/chunksched/internal/base/varints"
)

// This file defines pb.CatalogCheckpointRecord.version_page, which is a stored format. A page
// holds the versions that fitsPage accepts, and is decoded independently of all others.

// With tableNamesBit, which only the first row of a group can have, the names of that group's tables follow the row.
// With rowsChangedBit, rowsChangedAt follows the row and those names.
const schemaCheckBit, tableCheckBit, tableNamesBit, rowsChangedBit = 1, 2, 4, 8

// pageGroup is stored once in each page, after the index in the first row that has it.
type pageGroup struct {
	dataset Dataset
	common  unique.Handle[commonFields]
}

// fitsPage reports whether the row has no rare field but rowsChangedAt, which most chunks of a compacted dataset have.
func (r *versionRow) fitsPage() bool {
	return r.rare == nil || *r.rare == rareFields{rowsChangedAt: r.rare.rowsChangedAt}
}

// appendVersionPage skips the rows that fitsPage refuses.
func appendVersionPage(page []byte, rows []versionRow) []byte {
	groups, previous := make([]pageGroup, 0, 8), &versionRow{}
	for index := range rows {
		row := &rows[index]
		if !row.fitsPage() {
			continue
		}
		group, newTableNames := pageGroup{row.dataset, row.common}, ""
		if groupIndex := slices.Index(groups, group); groupIndex >= 0 {
			page = varints.Append(page, uint64(groupIndex))
		} else {
			common := Version{row}.getCommon()
			page = varints.Append(page, uint64(len(groups)), row.dataset.id, common.schemaHash, uint64(len(common.urlPrefix)))
			page, groups = append(page, common.urlPrefix...), append(groups, group)
			newTableNames = common.tableNames
		}
		var checkBits uint64
		if row.needsSchemaCheck {
			checkBits |= schemaCheckBit
		}
		if row.needsTableCheck {
			checkBits |= tableCheckBit
		}
		if newTableNames != "" {
			checkBits |= tableNamesBit
		}
		if row.rare != nil {
			checkBits |= rowsChangedBit
		}
		// The exclusive or of two close numbers is small.
		page = varints.Append(page, row.id^previous.id, uint64(row.start^previous.end), uint64(row.end-row.start), uint64(row.size),
			row.visibleFrom^previous.visibleFrom, row.stamp.number^row.visibleFrom, row.stamp.change^previous.stamp.change,
			uint64(row.phase), uint64(row.format), uint64(row.object), uint64(row.rootSource), checkBits, uint64(row.urlHashIndex), uint64(len(row.packed)))
		page, previous = append(append(append(page, row.packed...), row.sha256[:]...), row.root[:]...), row
		if newTableNames != "" {
			page = append(varints.Append(page, uint64(len(newTableNames))), newTableNames...)
		}
		if row.rare != nil {
			page = varints.Append(page, row.rare.rowsChangedAt^row.visibleFrom)
		}
	}
	return page
}

// decodeVersionPage only reads the catalog's datasets.
func (c *Catalog) decodeVersionPage(page []byte) ([]Version, error) {
	var groups []pageGroup
	versions, reader, previous := make([]Version, 0, checkpointBatchSize), varints.Reader{Unread: page}, &versionRow{}
	for len(reader.Unread) > 0 {
		groupIndex := reader.ReadUint()
		if groupIndex > uint64(len(groups)) {
			return nil, fmt.Errorf("a page of versions names group %d, and has %d", groupIndex, len(groups))
		} else if groupIndex == uint64(len(groups)) {
			dataset, err := c.requireDatasetID(reader.ReadUint())
			if err != nil {
				return nil, cmp.Or(reader.Err, err)
			}
			groups = append(groups, pageGroup{dataset, unique.Make(commonFields{schemaHash: reader.ReadUint(), urlPrefix: string(reader.ReadBytes(reader.ReadUint()))})})
		}
		row := &versionRow{dataset: groups[groupIndex].dataset, common: groups[groupIndex].common}
		row.id, row.start = reader.ReadUint()^previous.id, int64(reader.ReadUint())^previous.end
		row.end, row.size, row.visibleFrom = row.start+int64(reader.ReadUint()), int64(reader.ReadUint()), reader.ReadUint()^previous.visibleFrom
		row.stamp = stamp{reader.ReadUint() ^ row.visibleFrom, reader.ReadUint() ^ previous.stamp.change}
		row.phase, row.format, row.object, row.rootSource = Phase(reader.ReadUint()), uint8(reader.ReadUint()), uint8(reader.ReadUint()), uint8(reader.ReadUint())
		checkBits := reader.ReadUint()
		row.needsSchemaCheck, row.needsTableCheck = checkBits&schemaCheckBit != 0, checkBits&tableCheckBit != 0
		row.urlHashIndex, row.packed = uint16(reader.ReadUint()), string(reader.ReadBytes(reader.ReadUint()))
		copy(row.sha256[:], reader.ReadBytes(uint64(len(row.sha256))))
		copy(row.root[:], reader.ReadBytes(uint64(len(row.root))))
		if checkBits&tableNamesBit != 0 {
			common := row.common.Value()
			common.tableNames = string(reader.ReadBytes(reader.ReadUint()))
			row.common = unique.Make(common)
			groups[groupIndex].common = row.common
		}
		if checkBits&rowsChangedBit != 0 {
			Version{row}.setRare(rareFields{rowsChangedAt: reader.ReadUint() ^ row.visibleFrom})
		}
		if _, urlSuffix := (Version{row}).splitPacked(); row.phase > Expired || int(row.urlHashIndex) > len(urlSuffix)+1 {
			return nil, fmt.Errorf("version %d has phase %d, and its hash at index %d of a URL suffix of %d bytes", row.id, row.phase, row.urlHashIndex, len(urlSuffix))
		}
		versions, previous = append(versions, Version{row}), row
	}
	return versions, reader.Err
}
