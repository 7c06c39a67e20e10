package frozen

import (
	"cmp"
	"iter"
	"math"
	"regexp"
	"slices"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

const (
	defaultReplicas   = 3
	maxReplicas       = 16
	defaultKeyField   = "key"
	maxKeyFieldLength = 128
)

var datasetNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,127}$`)

// Dataset is a set of chunks with disjoint key ranges.
type Dataset struct {
	Name     string
	KeyField string
	// Replicas is the replica floor.
	Replicas                    int
	VisibleChunks, VisibleBytes int64
	// ChunksWithoutRoot counts the visible versions that have no root.
	ChunksWithoutRoot int64
	// Format is that of an addition that names none. It is unspecified until a chunk sets it.
	Format pb.ChunkFormat
	// hasExplicitFormat means that an administrator set Format, so that no chunk changes it.
	hasExplicitFormat bool

	// The record of a deleted dataset stays, because the history refers to it.
	isDeleted bool
	// deletedBy is the change of its latest deletion, or zero. It stays if the dataset is created again.
	deletedBy uint64
	// keyGeneration is part of its tombstones' keys. It follows deletedBy only below command
	// version 3, where a deletion discards the tombstones.
	keyGeneration uint64
	// formerKeyFields are those of the deleted datasets of this name, oldest first. Its elements are immutable.
	formerKeyFields []*pb.FormerKeyField

	// head is the catalog with all pending changes applied, by start key.
	head btree.Map[int64, *Version]
	// vacating holds the pending changes that leave part of a removed range empty. writers
	// replaces it from command version 3 on.
	vacating btree.Map[uint64, *Change]
	writers  writerIndex
	// deletedRanges indexes its entries of changeHistory.deletions, except those of emptyDeletionRanges, which found no chunk.
	deletedRanges, emptyDeletionRanges rangeIndex
	firstPending                       firstPendingCache
}

// ToProto returns the dataset's definition.
func (d *Dataset) ToProto() *pb.Dataset {
	return &pb.Dataset{Name: d.Name, Replicas: uint32(d.Replicas), KeyField: d.KeyField, Format: d.Format, Deleted: d.isDeleted}
}

// PreviousDeletion returns the change that deleted the last dataset of this name, or zero.
func (d *Dataset) PreviousDeletion() uint64 { return d.deletedBy }

// iterateHead yields the head versions that overlap [start, end), in key order.
func (d *Dataset) iterateHead(start, end int64) iter.Seq[*Version] {
	return func(yield func(*Version) bool) {
		first := start
		d.head.Descend(start, func(key int64, version *Version) bool {
			if version.End > start {
				first = key
			}
			return false
		})
		d.head.Ascend(first, func(key int64, version *Version) bool { return key < end && yield(version) })
	}
}

func (d *Dataset) accountVisible(version *Version, sign int64) {
	d.VisibleChunks += sign
	d.VisibleBytes += sign * version.Size
	if !version.HasRoot() {
		d.ChunksWithoutRoot += sign
	}
}

// RequireDataset returns the named dataset, or a NotFound error.
func (s *State) RequireDataset(name string) (*Dataset, error) {
	dataset := s.Dataset(name)
	if dataset == nil {
		return nil, Errorf(NotFound, "dataset %q does not exist", name)
	}
	return dataset, nil
}

func validateReplicas(replicas uint32) error {
	if replicas > maxReplicas {
		return Errorf(Invalid, "replicas is %d, expected 1 to %d", replicas, maxReplicas)
	}
	return nil
}

// applyCreateDataset accepts the repetition of an identical definition, so that
// a retry and a rerun succeed.
func (s *State) applyCreateDataset(definition *pb.Dataset) error {
	dataset := &Dataset{
		Name:     definition.GetName(),
		KeyField: cmp.Or(definition.GetKeyField(), defaultKeyField),
		Replicas: int(cmp.Or(definition.GetReplicas(), defaultReplicas)),
		Format:   definition.GetFormat(),
	}
	if !datasetNamePattern.MatchString(dataset.Name) {
		return Errorf(Invalid, `invalid dataset name %.200q: expected 1 to 128 letters, digits, "-", "_" or ".", starting with a letter or digit`, dataset.Name)
	}
	if len(dataset.KeyField) > maxKeyFieldLength {
		return Errorf(Invalid, "the key field has %d bytes, expected at most %d", len(dataset.KeyField), maxKeyFieldLength)
	}
	if err := validateReplicas(definition.GetReplicas()); err != nil {
		return err
	}
	if existing := s.Dataset(dataset.Name); existing != nil {
		if existing.Replicas != dataset.Replicas || existing.KeyField != dataset.KeyField {
			return Errorf(AlreadyExists, "dataset %q already exists, with %d replicas and key field %q", existing.Name, existing.Replicas, existing.KeyField)
		}
		if s.HasVersion3() && dataset.Format != formatUnknown && dataset.Format != existing.Format {
			return Errorf(AlreadyExists, "dataset %q already exists, and does not have the format %s: use `dataset set --format`", existing.Name, getFormatName(dataset.Format))
		}
		existing.hasExplicitFormat = existing.hasExplicitFormat || dataset.Format != formatUnknown
		return nil
	}
	if deleted, found := s.datasets.Get(dataset.Name); found {
		if s.HasVersion3() && deleted.KeyField != dataset.KeyField {
			deleted.formerKeyFields = append(deleted.formerKeyFields, &pb.FormerKeyField{Dataset: deleted.Name, KeyField: deleted.KeyField, LastVersion: s.lastVersion})
		}
		deleted.KeyField, deleted.Replicas, deleted.Format, deleted.isDeleted = dataset.KeyField, dataset.Replicas, dataset.Format, false
		dataset = deleted
	}
	dataset.hasExplicitFormat = dataset.Format != formatUnknown
	s.datasets.Set(dataset.Name, dataset)
	s.takeNumber()
	return nil
}

func (s *State) applyUpdateDataset(definition *pb.Dataset) error {
	dataset, err := s.RequireDataset(definition.GetName())
	if err != nil {
		return err
	}
	if keyField := definition.GetKeyField(); keyField != "" && keyField != dataset.KeyField {
		return Errorf(Invalid, "the key field of dataset %q is %q and cannot change: its chunks are sorted by it", dataset.Name, dataset.KeyField)
	}
	if err := validateReplicas(definition.GetReplicas()); err != nil {
		return err
	}
	s.setDatasetFormat(dataset, definition.GetFormat())
	dataset.hasExplicitFormat = dataset.hasExplicitFormat || definition.GetFormat() != formatUnknown
	if replicas := int(definition.GetReplicas()); replicas != 0 && replicas != dataset.Replicas {
		dataset.Replicas = replicas
		s.takeNumber()
	}
	return nil
}

// RequireDatasetRecord also finds a deleted dataset.
func (s *State) RequireDatasetRecord(name string) (*Dataset, error) {
	if dataset, found := s.datasets.Get(name); found {
		return dataset, nil
	}
	return s.RequireDataset(name)
}

// applyDeleteDataset removes the chunks by an ordinary change, so that queries in
// progress keep their retention. A repetition returns the same change.
func (s *State) applyDeleteDataset(command *pb.DeleteDataset) error {
	dataset, err := s.RequireDatasetRecord(command.GetName())
	if err != nil {
		return err
	}
	if s.restoring {
		return Errorf(Unavailable, "a restore is in progress")
	}
	if !dataset.isDeleted && command.PreviousDeletion != nil && command.GetPreviousDeletion() != dataset.deletedBy {
		return Errorf(Conflict, "dataset %q was deleted by change %d and created again: to delete the new one, set previous_deletion to %[2]d", dataset.Name, dataset.deletedBy)
	}
	if !dataset.isDeleted && command.PreviousChange != nil && s.hasChangeAfter(dataset, command.GetPreviousChange()) {
		return Errorf(AlreadyExists, "a change of dataset %q has followed previous_change: %s", dataset.Name, callOrderRemedy)
	}
	if !dataset.isDeleted {
		s.deleteDataset(dataset, command.GetAuthor())
	}
	status, err := s.GetChange(dataset.deletedBy)
	s.transaction.result.Submissions = []Submission{{Change: status}}
	return err
}

func (s *State) hasChangeAfter(dataset *Dataset, previousID uint64) (found bool) {
	visitChange := func(id uint64, owner *Dataset) bool {
		found = found || id > previousID && owner == dataset
		return !found
	}
	s.pendingChanges.Ascend(previousID, func(id uint64, change *Change) bool { return visitChange(id, change.Dataset) })
	s.history.outcomes.Ascend(previousID, func(id uint64, ending outcome) bool { return visitChange(id, ending.dataset) })
	return found
}

func (s *State) deleteDataset(dataset *Dataset, author string) {
	// Newest first, so that each ends as cancelled and not as a failed dependent.
	for _, pending := range slices.Backward(s.pendingChanges.Values()) {
		if pending.Dataset == dataset {
			s.abortChange(pending, pb.ChangeState_CHANGE_STATE_CANCELLED, "the dataset was deleted")
		}
	}
	s.lastChange++
	change := &Change{
		ID: s.lastChange, Dataset: dataset, author: author, submittedAt: s.transaction.unixMilliseconds,
		Removes: slices.Collect(dataset.iterateHead(math.MinInt64, math.MaxInt64)),
	}
	for _, version := range change.Removes {
		s.leaveHead(version)
	}
	if s.HasVersion3() {
		s.recordRemovals(change)
	} else {
		dataset.keyGeneration = change.ID
	}
	s.publishChange(change)
	dataset.isDeleted, dataset.deletedBy = true, change.ID
	s.takeNumber()
}
