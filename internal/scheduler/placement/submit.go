package placement

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxEntryBytes is the payload at which BuildSubmitCommands starts a new log entry.
const maxEntryBytes = 256 << 10

// Submission is the answer to one change request: its status, or its refusal.
type Submission struct {
	Change *pb.Change
	Err    error
}

// BuildSubmitCommands packs requests into log entries of bounded size, which must
// be proposed in order. The Submissions of their results, concatenated, answer
// the requests. stagingID must not be zero or in use by a concurrent call.
func BuildSubmitCommands(requests []*pb.ChangeRequest, stagingID uint64) []*pb.Command {
	var commands []*pb.Command
	var batch *pb.SubmitChanges
	batchBytes := 0
	for _, request := range requests {
		size := proto.Size(request)
		if size > maxEntryBytes {
			commands, batch = append(commands, buildStagedCommands(request, stagingID)...), nil
			continue
		}
		if batch == nil || batchBytes+size > maxEntryBytes {
			batch, batchBytes = &pb.SubmitChanges{}, 0
			commands = append(commands, &pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: batch}})
		}
		batch.Requests = append(batch.Requests, request)
		batchBytes += size + 4
		if len(request.GetReplace()) > 0 {
			commands[len(commands)-1].RecordsDeletions = true
		}
	}
	return commands
}

func buildStagedCommands(request *pb.ChangeRequest, stagingID uint64) []*pb.Command {
	var commands []*pb.Command
	var part *pb.ChangeRequest
	partBytes := maxEntryBytes
	reserveBytes := func(size int) {
		if partBytes += size; partBytes > maxEntryBytes {
			part, partBytes = &pb.ChangeRequest{}, size
			commands = append(commands, &pb.Command{Command: &pb.Command_StageChunks{StageChunks: &pb.StageChunks{StagingId: stagingID, Part: part}}})
		}
	}
	const framingBytes, maxVarintBytes = 4, 10
	for _, chunk := range request.GetAdd() {
		reserveBytes(proto.Size(chunk) + framingBytes)
		part.Add = append(part.Add, chunk)
	}
	for _, keys := range request.GetReplace() {
		reserveBytes(proto.Size(keys) + framingBytes)
		part.Replace = append(part.Replace, keys)
	}
	for _, id := range request.GetExpectedVersions() {
		reserveBytes(maxVarintBytes)
		part.ExpectedVersions = append(part.ExpectedVersions, id)
	}
	header := &pb.ChangeRequest{}
	for field, value := range request.ProtoReflect().Range {
		header.ProtoReflect().Set(field, value)
	}
	header.Add, header.Replace, header.ExpectedVersions = nil, nil, nil
	submit := &pb.SubmitChanges{Requests: []*pb.ChangeRequest{header}, StagingId: stagingID, StagedPartCount: uint32(len(commands))}
	return append(commands, &pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: submit}, RecordsDeletions: len(request.GetReplace()) > 0})
}

func (s *State) applySubmitChanges(command *pb.SubmitChanges, recordsDeletions bool) error {
	requests, err := s.assembleRequests(command)
	for _, request := range requests {
		submission := s.submitRequest(request, nil, command.GetAuthor(), recordsDeletions)
		s.transaction.result.Submissions = append(s.transaction.result.Submissions, submission)
	}
	return err
}

// assembleRequests returns the requests of command with their staged parts, and ends the staging.
func (s *State) assembleRequests(command *pb.SubmitChanges) ([]*pb.ChangeRequest, error) {
	requests := command.GetRequests()
	if command.GetStagingId() == 0 {
		return requests, nil
	}
	staged, _ := s.staged.Delete(command.GetStagingId())
	if len(requests) != 1 || len(staged.parts) != int(command.GetStagedPartCount()) {
		return nil, catalog.Errorf(catalog.Unavailable, "the leader changed while the change was being staged")
	}
	whole := proto.CloneOf(requests[0])
	for _, part := range staged.parts {
		whole.Add = append(whole.Add, part.GetAdd()...)
		whole.Replace = append(whole.Replace, part.GetReplace()...)
		whole.ExpectedVersions = append(whole.ExpectedVersions, part.GetExpectedVersions()...)
	}
	return []*pb.ChangeRequest{whole}, nil
}

func (s *State) submitRequest(request *pb.ChangeRequest, refusal error, author string, recordsDeletions bool) Submission {
	status, err := s.processRequest(request, refusal, func(change *Change, receipts []receipt) (*pb.Change, error) {
		change.author = author
		return s.acceptChange(change, receipts, recordsDeletions)
	})
	// A client retries a revert that is unavailable. After any other error, nothing needs the change.
	var failure *catalog.Error
	if refusal == nil && (err == nil || errors.As(err, &failure) && failure.Code == catalog.Unavailable) {
		s.releaseRequestedChange(request.GetDataset(), cmp.Or(status.GetId(), request.GetRevertChange()))
	}
	return Submission{status, err}
}

// ValidateChanges is a dry run: it answers the first requests, as many as MeasureBatch
// permits, each as if it were the only one, with a status that has no ID.
func (s *State) ValidateChanges(requests []*pb.ChangeRequest) []Submission {
	count, _ := s.MeasureBatch(requests)
	submissions := make([]Submission, count)
	for i, request := range requests[:count] {
		submissions[i].Change, submissions[i].Err = s.processRequest(request, nil, func(change *Change, _ []receipt) (*pb.Change, error) {
			if change.refusal != nil {
				return nil, change.refusal
			}
			return change.toProto(), nil
		})
	}
	return submissions
}

// ValidateChangesAt is ValidateChanges for requests whose job began at beginning, which may be nil.
func (s *State) ValidateChangesAt(requests []*pb.ChangeRequest, beginning *pb.HistoryPosition) []Submission {
	if beginning == nil || !s.HasVersion3() {
		return s.ValidateChanges(requests)
	}
	// The beginnings enter only a copy, because nothing but Apply may alter the state.
	stored := s.history.tombstones
	defer func() { s.history.tombstones = stored }()
	s.history.tombstones = stored.Copy()
	count, _ := s.MeasureBatch(requests)
	for _, request := range requests[:count] {
		s.recordEarlierBeginning(request, beginning)
	}
	return s.ValidateChanges(requests[:count])
}

// acceptFunc completes a valid, new request. receipts are those of its keys that are not yet stored.
type acceptFunc func(change *Change, receipts []receipt) (*pb.Change, error)

// processRequest returns a refusal that is not nil, unless an idempotency key determines the answer.
func (s *State) processRequest(request *pb.ChangeRequest, refusal error, accept acceptFunc) (*pb.Change, error) {
	if err := CheckIdempotencyKeyLength(max(len(request.GetIdempotencyKey()), len(request.GetImportKey()))); err != nil {
		return nil, err
	}
	var receipts []receipt
	if key := request.GetImportKey(); key != "" {
		entry := newReceipt(request.GetDataset(), key, request.GetImportHash())
		if earlier, found := s.history.receipts.Get(entry); !found {
			receipts = append(receipts, entry)
		} else if earlier.requestHash != entry.requestHash {
			return nil, newKeyReuseError(key, earlier)
		}
	}
	if key := request.GetIdempotencyKey(); key != "" {
		entry := newReceipt(request.GetDataset(), key, hashRequest(request, s.selectHashInputs(request)))
		if earlier, found := s.history.receipts.Get(entry); found {
			return s.answerRepetition(request, earlier)
		}
		receipts = append(receipts, entry)
	}
	if refusal != nil {
		return nil, refusal
	}
	change, err := s.resolveChange(request)
	if err != nil {
		return nil, err
	}
	if s.HasVersion3() {
		if err := change.checkDependencyLimit(); err != nil {
			return nil, err
		}
	}
	return accept(change, receipts)
}

// CheckIdempotencyKeyLength takes a length in bytes.
func CheckIdempotencyKeyLength(length int) error {
	if length > maxIdempotencyKeyLength {
		return catalog.Errorf(catalog.Invalid, "the idempotency key has %d bytes, expected at most %d", length, maxIdempotencyKeyLength)
	}
	return nil
}

func newKeyReuseError(key string, earlier receipt) error {
	return catalog.Errorf(catalog.AlreadyExists, "idempotency key %q was used for change %d, which has other contents", key, earlier.change)
}

// answerRepetition answers a request whose idempotency key has the receipt earlier.
func (s *State) answerRepetition(request *pb.ChangeRequest, earlier receipt) (*pb.Change, error) {
	key := request.GetIdempotencyKey()
	if !earlier.matchesRequest(request) {
		return nil, newKeyReuseError(key, earlier)
	}
	if dataset := s.Dataset(request.GetDataset()); dataset == nil || earlier.change <= dataset.deletedBy {
		return nil, catalog.Errorf(catalog.AlreadyExists, "idempotency key %q was used for change %d, before dataset %q was deleted", key, earlier.change, request.GetDataset())
	}
	return s.GetChange(earlier.change)
}

func (s *State) acceptChange(change *Change, receipts []receipt, recordsDeletion bool) (*pb.Change, error) {
	if change.refusal != nil {
		if s.HasVersion3() {
			s.recordEmptyDeletion(change)
			s.recordRemovals(change)
		}
		return nil, change.refusal
	}
	s.recordImportBeginning(change)
	s.lastChange++
	change.ID, change.submittedAt = s.lastChange, s.transaction.unixMilliseconds
	for _, entry := range receipts {
		entry.change = change.ID
		s.history.receipts.Set(entry)
	}
	s.adoptPendingFormat(change)
	for _, version := range change.Removes {
		if change.pendingSuccessor == nil {
			s.leaveHead(version)
		}
	}
	for _, version := range change.Adds {
		s.lastVersion++
		version.ID = s.lastVersion
		s.versions.Set(version.ID, version)
		if change.pendingSuccessor == nil {
			s.enterHead(version)
		} else {
			s.former.Set(version)
		}
		s.requireObjectCheck(version)
		s.addUploadReferences(version, +1)
	}
	s.recordDiscardedRepetition(change)
	run := s.recordRun(change)
	if recordsDeletion || s.HasVersion3() {
		s.recordDeletion(change, run)
	}
	s.recordRemovals(change)
	if !s.HasVersion3() {
		s.supersedeDependencies(change)
	}
	s.linkChange(change)
	s.releaseDependencies(change)
	s.touchChange(change)
	if len(change.Adds) == 0 && len(change.Removes) == 0 && len(change.dependencies) == 0 {
		s.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: s.number})
	} else if s.restoring {
		s.publishRepair(change)
	}
	return s.GetChange(change.ID)
}
