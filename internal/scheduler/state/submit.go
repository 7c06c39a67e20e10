package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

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
	header := &pb.ChangeRequest{
		Dataset: request.GetDataset(), IdempotencyKey: request.GetIdempotencyKey(), Priority: request.GetPriority(),
		Force: request.GetForce(), SkipOutdated: request.GetSkipOutdated(), NewObjects: request.GetNewObjects(), AllowEmpty: request.GetAllowEmpty(),
	}
	submit := &pb.SubmitChanges{Requests: []*pb.ChangeRequest{header}, StagingId: stagingID, StagedPartCount: uint32(len(commands))}
	return append(commands, &pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: submit}, RecordsDeletions: len(request.GetReplace()) > 0})
}

func (s *State) applyStageChunks(command *pb.StageChunks) {
	parts, _ := s.staged.Get(command.GetStagingId())
	s.staged.Set(command.GetStagingId(), append(parts, command.GetPart()))
}

func (s *State) applySubmitChanges(command *pb.SubmitChanges, recordsDeletions bool) error {
	requests := command.GetRequests()
	if command.GetStagingId() != 0 {
		parts, _ := s.staged.Delete(command.GetStagingId())
		if len(requests) != 1 || len(parts) != int(command.GetStagedPartCount()) {
			return Errorf(Unavailable, "the leader changed while the change was being staged")
		}
		whole := proto.CloneOf(requests[0])
		for _, part := range parts {
			whole.Add = append(whole.Add, part.GetAdd()...)
			whole.Replace = append(whole.Replace, part.GetReplace()...)
			whole.ExpectedVersions = append(whole.ExpectedVersions, part.GetExpectedVersions()...)
		}
		requests = []*pb.ChangeRequest{whole}
	}
	s.transaction.result.Submissions = s.processRequests(requests, func(change *Change, requestReceipt *receipt) (*pb.Change, error) {
		change.author = command.GetAuthor()
		return s.acceptChange(change, requestReceipt, recordsDeletions)
	})
	return nil
}

// ValidateChanges is a dry run: it answers each request as if it were the only
// one, with a status that has no ID.
func (s *State) ValidateChanges(requests []*pb.ChangeRequest) []Submission {
	return s.processRequests(requests, func(change *Change, _ *receipt) (*pb.Change, error) { return change.toProto(), nil })
}

// acceptFunc completes a valid, new request. The receipt is nil without an idempotency key.
type acceptFunc func(change *Change, requestReceipt *receipt) (*pb.Change, error)

func (s *State) processRequests(requests []*pb.ChangeRequest, accept acceptFunc) []Submission {
	submissions := make([]Submission, len(requests))
	for i, request := range requests {
		submissions[i].Change, submissions[i].Err = s.processRequest(request, accept)
	}
	return submissions
}

func (s *State) processRequest(request *pb.ChangeRequest, accept acceptFunc) (*pb.Change, error) {
	var requestReceipt *receipt
	if key := request.GetIdempotencyKey(); len(key) > maxIdempotencyKeyLength {
		return nil, Errorf(Invalid, "the idempotency key has %d bytes, expected at most %d", len(key), maxIdempotencyKeyLength)
	} else if key != "" {
		requestReceipt = new(newReceipt(request, !s.HasVersion2()))
		if earlier, found := s.history.receipts.Get(*requestReceipt); found {
			return s.answerRepetition(request, earlier)
		}
	}
	change, err := s.resolveChange(request)
	if err != nil {
		return nil, err
	}
	return accept(change, requestReceipt)
}

// answerRepetition answers a request whose idempotency key has the receipt earlier.
func (s *State) answerRepetition(request *pb.ChangeRequest, earlier receipt) (*pb.Change, error) {
	key := request.GetIdempotencyKey()
	if earlier.requestHash != newReceipt(request, false).requestHash && earlier.requestHash != newReceipt(request, true).requestHash {
		return nil, Errorf(AlreadyExists, "idempotency key %q was used for change %d, which has other contents", key, earlier.change)
	}
	if dataset := s.Dataset(request.GetDataset()); dataset == nil || earlier.change <= dataset.deletedBy {
		return nil, Errorf(AlreadyExists, "idempotency key %q was used for change %d, before dataset %q was deleted", key, earlier.change, request.GetDataset())
	}
	return s.GetChange(earlier.change)
}

func (s *State) acceptChange(change *Change, requestReceipt *receipt, recordsDeletion bool) (*pb.Change, error) {
	s.lastChange++
	change.ID, change.submittedAt = s.lastChange, s.transaction.unixMilliseconds
	if requestReceipt != nil {
		requestReceipt.change = change.ID
		s.history.receipts.Set(*requestReceipt)
	}
	for _, version := range change.Removes {
		s.leaveHead(version)
	}
	for _, version := range change.Adds {
		s.lastVersion++
		version.ID = s.lastVersion
		s.versions.Set(version.ID, version)
		s.enterHead(version)
		s.requireObjectCheck(version)
		s.addUploadReferences(version, +1)
	}
	if recordsDeletion {
		s.recordDeletion(change)
	}
	s.recordRemovals(change)
	s.supersedeDependencies(change)
	s.linkChange(change)
	s.touchChange(change)
	if len(change.Adds) == 0 && len(change.Removes) == 0 && len(change.dependencies) == 0 {
		s.endChange(change, &pb.Change{State: pb.ChangeState_CHANGE_STATE_VISIBLE, Snapshot: s.number})
	}
	return s.GetChange(change.ID)
}

// supersedeDependencies ends each unstarted change whose additions are all removed
// by successor, which inherits its removals and dependencies.
func (s *State) supersedeDependencies(successor *Change) {
	removedCounts := map[*Change]int{}
	for _, version := range successor.Removes {
		removedCounts[version.Change]++
	}
	var dependencies []*Change
	var inherited []*Version
	for _, earlier := range successor.dependencies {
		// A change that others wait for keeps its position in the order.
		if earlier.Started || len(earlier.Adds) == 0 || removedCounts[earlier] < len(earlier.Adds) ||
			slices.ContainsFunc(earlier.Dependents, (*Change).IsPending) {
			dependencies = append(dependencies, earlier)
			continue
		}
		if s.HasVersion2() && successor.revertTargets == nil {
			successor.revertTargets = describeObjects(successor.Removes)
		}
		dependencies = append(dependencies, earlier.dependencies...)
		inherited = append(inherited, earlier.Removes...)
		for _, version := range earlier.Adds {
			s.endVersion(version, Expired)
		}
		s.endChange(earlier, &pb.Change{State: pb.ChangeState_CHANGE_STATE_SUPERSEDED, SupersededBy: successor.ID})
	}
	successor.dependencies = slices.DeleteFunc(sortChanges(dependencies), func(change *Change) bool { return !change.IsPending() })
	successor.Removes = append(slices.DeleteFunc(successor.Removes, func(version *Version) bool { return !version.IsLive() }), inherited...)
	slices.SortFunc(successor.Removes, compareStarts)
}
