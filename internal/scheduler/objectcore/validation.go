package objectcore

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file holds the checks that a decision needs beyond those in the state. Only the leader's
// memory has their results, so the next leader repeats them for the undecided changes.

// validations is a set of such checks.
type validations uint8

const (
	// validationOfFooters covers the keys, the rows and the schema of a Parquet or ZIP chunk, and the row count of a
	// JSON Lines correction.
	validationOfFooters validations = 1 << iota
	// validationOfJSONTables covers the JSON Lines tables of a ZIP chunk in parts, by their row spans or else by a
	// read.
	validationOfJSONTables
	// validationOfSHA256 replaces holders that have only parts, unless they confirm its states in bytes from the
	// origin.
	validationOfSHA256
)

// TableCheck has the guards of an added chunk. For JSON Lines, only AddedChunks and RemovedChunks apply.
type TableCheck struct {
	// ValidatesKeys requests format.ValidateKeys, with the argument ReadsJSONTables.
	ValidatesKeys, ReadsJSONTables bool
	// ChecksRowSpans requests parts.CheckRowSpans, which replaces ReadsJSONTables.
	ChecksRowSpans bool
	RowSpans       []*pb.RowSpan
	// StatedSchemaHash must be that of the object, unless it is zero.
	StatedSchemaHash uint64
	// ComparesSchema applies the rule of catalog.SchemaReferences.
	ComparesSchema                  bool
	RemovedSchemas, NeighborSchemas []Reference
	// AddedChunks must have no table that is much smaller than in RemovedChunks.
	AddedChunks   []*pb.ChunkSpec
	RemovedChunks []Reference
	// IsCompaction requires equal row counts instead.
	IsCompaction bool
}

// Reference is a chunk that an addition is compared with.
type Reference struct {
	Spec *pb.ChunkSpec
	// Version is zero for a chunk that is not in the catalog.
	Version uint64
	// SchemaHash is zero if it is unknown.
	SchemaHash uint64
	// HasWrongObject means that the origin is known to lack its bytes.
	HasWrongObject bool
	IsPending      bool
}

// DescribeReferences returns values that need no lock.
func DescribeReferences(versions []catalog.Version) (references []Reference) {
	for _, version := range versions {
		references = append(
			references,
			Reference{
				version.ToSpecWithTables(),
				version.ID(),
				version.SchemaHash(),
				version.Object() == catalog.ObjectWrong,
				version.Phase() == catalog.Pending,
			},
		)
	}
	return references
}

// RequireSchema sets ComparesSchema and its references, for an addition of [start, end). See SelectSchemaReferences.
func (c *TableCheck) RequireSchema(dataset catalog.Dataset, start, end int64, followsAddition bool) {
	references := dataset.SelectSchemaReferences(start, end, followsAddition)
	c.ComparesSchema, c.RemovedSchemas, c.NeighborSchemas = true, DescribeReferences(
		references.Removed,
	), DescribeReferences(
		references.Neighbors,
	)
}

// confirmEqualHashes is RequireSchema for a version that the catalog has accepted by its hash. For a
// visible chunk, which v0.4.0 may have published, an equal hash does not imply an equal schema.
func (c *TableCheck) confirmEqualHashes(references catalog.SchemaReferences, hash uint64) {
	if !references.HasVisibleHash(hash) {
		return
	}
	c.ComparesSchema = true
	c.RemovedSchemas = slices.DeleteFunc(
		DescribeReferences(references.Removed),
		func(reference Reference) bool { return reference.SchemaHash != hash },
	)
	c.NeighborSchemas = DescribeReferences(references.Neighbors)
}

// describeTableCheck returns nil if the version needs none, or its format is not yet known.
func (t *Tracker) describeTableCheck(task *objectTask) *TableCheck {
	version, missing := task.version, task.listMissingValidations(t.state)&^validationOfSHA256
	if missing == 0 && !version.AwaitsSchemaCheck() || version.NeedsRoot() {
		return nil
	}
	check := &TableCheck{
		ValidatesKeys:    !version.WasVisible(),
		ReadsJSONTables:  missing&validationOfJSONTables != 0,
		StatedSchemaHash: version.SchemaHash(),
	}
	if hasRowSpans(version) {
		check.ReadsJSONTables, check.ChecksRowSpans, check.RowSpans = false, true, version.ListRowSpans()
	}
	dataset := t.state.Catalog().DatasetByID(version.Dataset().ID())
	if version.AwaitsColumnCheck() {
		check.RequireSchema(dataset, version.Start(), version.End(), false)
	} else if hash := version.SchemaHash(); hash != 0 && !version.WasVisible() {
		check.confirmEqualHashes(dataset.SelectSchemaReferences(version.Start(), version.End(), false), hash)
	}
	if version.NeedsRowCheck() {
		adds, removes := version.ListConnectedVersions()
		check.AddedChunks, check.RemovedChunks = describeVersions(adds), DescribeReferences(removes)
		check.IsCompaction = version.Change().IsCompaction()
	}
	return check
}

// hasRowSpans reports whether the holders of a ZIP chunk's parts validate and count its JSON Lines tables.
func hasRowSpans(version placement.Version) bool {
	return version.Format() == format.Zip && version.HasTables() && version.HasPartClaims()
}

func mayNeedValidation(version placement.Version) bool {
	return version.Phase() == catalog.Pending &&
		(version.HasParts() || format.HasSchema(version.Format()) || version.NeedsRowCheck())
}

func (task *objectTask) listMissingValidations(state *placement.State) (needed validations) {
	version := task.version
	if version.Phase() != catalog.Pending || version.Change().IsDecided() {
		return 0
	}
	if version.HasParts() && !version.HasPublishedBytes() &&
		(!task.reliesOnPartClaims() || !state.ArePartsReadFromObject(version)) {
		needed |= validationOfSHA256
	}
	if version.Format() == format.JSONLines && version.NeedsRowCheck() {
		needed |= validationOfFooters
	}
	// The step that records a detected format can also decide the change.
	if chunkFormat := cmp.Or(
		version.Format(),
		task.report.GetFormat(),
	); format.HasSchema(chunkFormat) &&
		!version.WasVisible() {
		needed |= validationOfFooters
		if chunkFormat == format.Zip && version.HasParts() {
			needed |= validationOfJSONTables
		}
	}
	return needed &^ task.passed
}

// recordValidations reports whether report has passed a further one.
func (task *objectTask) recordValidations(report *pb.ObjectReport) bool {
	previous := task.passed
	if report.GetFootersValid() {
		task.passed |= validationOfFooters
	}
	if report.GetJsonTablesValid() {
		task.passed |= validationOfJSONTables
	}
	if report.GetSha256Valid() {
		task.passed |= validationOfSHA256
	}
	return task.passed != previous
}

// explainMissingValidation implements planner.Step.ExplainMissingValidation.
func (t *Tracker) explainMissingValidation(version placement.Version) string {
	if mayNeedValidation(version) {
		t.getTask(version)
	}
	if task := t.tasks[version]; task != nil && task.listMissingValidations(t.state) != 0 {
		return "a scheduler has not yet validated its object in the origin"
	}
	return ""
}
