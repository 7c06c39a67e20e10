package frozen

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Submission is the answer to one change request: its status, or its refusal.
type Submission struct {
	Change *pb.Change
	Err    error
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
		return nil, Errorf(Unavailable, "the leader changed while the change was being staged")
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
	var failure *Error
	if refusal == nil && (err == nil || errors.As(err, &failure) && failure.Code == Unavailable) {
		s.releaseRequestedChange(request.GetDataset(), cmp.Or(status.GetId(), request.GetRevertChange()))
	}
	return Submission{status, err}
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
		return Errorf(Invalid, "the idempotency key has %d bytes, expected at most %d", length, maxIdempotencyKeyLength)
	}
	return nil
}

func newKeyReuseError(key string, earlier receipt) error {
	return Errorf(AlreadyExists, "idempotency key %q was used for change %d, which has other contents", key, earlier.change)
}

// answerRepetition answers a request whose idempotency key has the receipt earlier.
func (s *State) answerRepetition(request *pb.ChangeRequest, earlier receipt) (*pb.Change, error) {
	key := request.GetIdempotencyKey()
	if !earlier.matchesRequest(request) {
		return nil, newKeyReuseError(key, earlier)
	}
	if dataset := s.Dataset(request.GetDataset()); dataset == nil || earlier.change <= dataset.deletedBy {
		return nil, Errorf(AlreadyExists, "idempotency key %q was used for change %d, before dataset %q was deleted", key, earlier.change, request.GetDataset())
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
	if len(change.Adds) == 0 && len(change.Removes) == 0 && len(change.dependencies) == 0 {
		s.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: s.number})
	} else if s.restoring {
		s.publishRepair(change)
	}
	return s.GetChange(change.ID)
}
