// Package indexscan is the protocol by which a worker answers a filter from a chunk's index, and by which a gateway
// checks that answer without the table. It has no transport.
//
// Both sides run the same steps: they read the ZIP directory, the index's header and some entries. The worker sends
// the bytes that those steps have read, with their Merkle proofs, and then the rows of the entries.
//
// A worker compares its rows with the entries before it sends them, and declines if they differ. So neither a wrong
// index nor another decoder makes an honest worker send what the gateway reports as ErrForged.
package indexscan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/index"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Query is a filter on one table of many chunks. It is safe for concurrent use.
type Query struct {
	table    string
	resolver scan.IndexResolver
}

// NewQuery takes the key field of the table.
func NewQuery(table, keyField string, filter scan.Filter) *Query {
	return &Query{table: table, resolver: scan.IndexResolver{Filter: filter, KeyField: keyField}}
}

// ToProto is the inverse of DecodeQuery.
func (q *Query) ToProto() *pb.ScanRequest {
	filter := &q.resolver.Filter
	request := &pb.ScanRequest{
		EncodingVersion: index.EncodingVersion, Table: q.table, KeyField: q.resolver.KeyField,
		Fields: filter.Fields, AllowsUnknownFields: filter.AllowsUnknownFields,
	}
	encodeBound := func(bound *string) []byte {
		if bound == nil {
			return nil
		}
		return append([]byte{}, *bound...)
	}
	for _, condition := range filter.Conditions {
		encoded := &pb.ScanCondition{
			Path:        condition.Path,
			Element:     condition.Element,
			MatchesNull: condition.MatchesNull,
			Alternative: uint32(condition.Alternative),
			LowerBound:  encodeBound(condition.LowerBound),
			UpperBound:  encodeBound(condition.UpperBound),
		}
		for _, value := range condition.Values {
			encoded.Values = append(encoded.Values, []byte(value))
		}
		request.Conditions = append(request.Conditions, encoded)
	}
	return request
}

// DecodeQuery fails with index.ErrUnknownVersion or scan.ErrSyntax.
func DecodeQuery(request *pb.ScanRequest) (*Query, error) {
	if version := request.GetEncodingVersion(); version != index.EncodingVersion {
		return nil, fmt.Errorf("%w %d: expected %d", index.ErrUnknownVersion, version, index.EncodingVersion)
	}
	decodeBound := func(bound []byte) *string {
		if bound == nil {
			return nil
		}
		return new(string(bound))
	}
	filter := scan.Filter{Fields: request.Fields, AllowsUnknownFields: request.AllowsUnknownFields}
	for _, encoded := range request.Conditions {
		condition := scan.Condition{
			Path:        encoded.Path,
			Element:     encoded.Element,
			MatchesNull: encoded.MatchesNull,
			Alternative: int(encoded.Alternative),
			LowerBound:  decodeBound(encoded.LowerBound),
			UpperBound:  decodeBound(encoded.UpperBound),
		}
		for _, value := range encoded.Values {
			condition.Values = append(condition.Values, string(value))
		}
		filter.Conditions = append(filter.Conditions, condition)
	}
	return NewQuery(request.Table, request.KeyField, filter), filter.CheckLimits()
}

// openedIndex is the index of one target, with the filter in its types.
type openedIndex struct {
	*index.Reader
	table  *format.IndexedTable
	plan   *scan.IndexPlan
	target *pb.ScanTarget
}

// openIndex fails with scan.ErrNeedsPages, also if a read of chunk has failed. The caller knows about that.
func (q *Query) openIndex(chunk *io.SectionReader, target *pb.ScanTarget) (*openedIndex, error) {
	table, err := format.OpenIndex(chunk, q.table)
	if err != nil {
		return nil, requirePages(err)
	}
	opened := &openedIndex{Reader: table.Index, table: table, target: target}
	opened.plan, err = q.resolver.ResolveFilter(table.Index.Header, opened.getKeys(), target.IsPiece)
	return opened, err
}

func requirePages(cause error) error {
	if cause == nil || errors.Is(cause, scan.ErrNeedsPages) {
		return cause
	}
	return fmt.Errorf("%w: %s", scan.ErrNeedsPages, cause.Error())
}

func (o *openedIndex) getKeys() index.KeySpan {
	return index.KeySpan{Start: o.target.From, End: o.target.To}
}

// entryRun has the entries of one hash in the key range.
type entryRun struct {
	section  int
	position int64
	entries  []index.Entry
}

// listRuns returns the entries of a lookup, given the position of each hash.
func (o *openedIndex) listRuns(lookup scan.IndexLookup, positions []int64) (runs []entryRun, _ error) {
	if len(positions) != len(lookup.Hashes) {
		return nil, fmt.Errorf(
			"%w: it has %d positions for %d values",
			index.ErrWrongPosition,
			len(positions),
			len(lookup.Hashes),
		)
	}
	for number, hash := range lookup.Hashes {
		entries, err := o.Sections[lookup.Section].ListEntries(hash, o.getKeys(), positions[number])
		if err != nil {
			return nil, err
		}
		if len(entries) > 0 {
			runs = append(runs, entryRun{lookup.Section, positions[number], entries})
		}
	}
	return runs, nil
}

// removeRepeatedRuns keeps one of the runs that several alternatives share.
func removeRepeatedRuns(runs []entryRun) []entryRun {
	compareRuns := func(a, b entryRun) int {
		return cmp.Or(cmp.Compare(a.section, b.section), cmp.Compare(a.position, b.position))
	}
	slices.SortFunc(runs, compareRuns)
	return slices.CompactFunc(runs, func(a, b entryRun) bool { return compareRuns(a, b) == 0 })
}

func listEntries(runs []entryRun) (entries []index.Entry) {
	for _, run := range runs {
		entries = append(entries, run.entries...)
	}
	return entries
}

// hashEntries tells an answer for other entries from wrong rows. It protects nothing.
func hashEntries(entries []index.Entry) uint64 {
	hash := xxhash.New()
	for number := range entries {
		_, _ = hash.Write(entries[number].Digest[:]) // It never fails.
	}
	return hash.Sum64()
}
