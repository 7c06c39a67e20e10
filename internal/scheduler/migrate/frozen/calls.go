package frozen

import (
	"cmp"
	"encoding/binary"
	"math"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// This file gives every attempt of an API call the outcome of the first, so that one
// which arrives late has no effect.

const callOrderRemedy = "read GetSettings again"

// CheckClusterID refuses a call that expects another cluster. An empty ID expects none.
func (s *State) CheckClusterID(expected string) error {
	if expected != "" && expected != s.clusterID {
		return Errorf(Conflict, "the call is for cluster %q, but the schedulers now run cluster %q, whose change IDs name other changes: "+
			"restore a backup if their disks were lost", expected, s.clusterID)
	}
	return nil
}

// GetLastAdministrativeCall returns pb.GetSettingsResponse.LastCall.
func (s *State) GetLastAdministrativeCall() uint64 {
	if !s.HasVersion3() {
		return 0
	}
	var keyPrefix [8]byte
	s.calls.byAge.Descend(&callReceipt{sequence: math.MaxUint64}, func(last *callReceipt) bool {
		copy(keyPrefix[:], last.key)
		return false
	})
	return binary.BigEndian.Uint64(keyPrefix[:]) | 1
}

// inheritCalls follows a restore.
func (s *State) inheritCalls(replaced *State) {
	s.calls.inheritReceipts(&replaced.calls)
	s.lastAmbiguousChange = max(s.lastAmbiguousChange, replaced.lastAmbiguousChange)
	_, err := replaced.GetChange(1)
	if hasOffset := err != nil; replaced.HasVersion3() && replaced.clusterID != s.clusterID && !hasOffset {
		s.lastAmbiguousChange = max(s.lastAmbiguousChange, replaced.lastChange)
	}
}

// dispatchCall is dispatchCommand for the first attempt of a call.
func (s *State) dispatchCall(command *pb.Command) error {
	call, result := command.GetCall(), s.transaction.result
	if call == nil || s.clusterID == "" {
		return s.dispatchCommand(command)
	}
	if err := s.CheckClusterID(call.GetClusterId()); err != nil {
		s.staged.Delete(command.GetSubmitChanges().GetStagingId())
		return err
	}
	s.lastChange = cmp.Or(s.lastChange, call.GetChangeIdOffset())
	if command.GetSubmitChanges() != nil {
		return s.dispatchSubmissionCall(command)
	}
	if earlier := s.calls.findReceipt(call.GetReceiptKey()); earlier != nil {
		if earlier.requestHash != call.GetRequestHash() {
			return Errorf(AlreadyExists, "the call_id was used for another request: use a new one for each call")
		}
		first := s.repeatOutcome(earlier)
		result.Submissions = []Submission{first}
		return first.Err
	}
	if previous := call.GetPreviousCall(); previous != 0 && previous != s.GetLastAdministrativeCall() {
		// This refusal is permanent without a receipt, which would in turn refuse each concurrent call.
		return Errorf(AlreadyExists, "another administrative call has followed previous_call: %s", callOrderRemedy)
	}
	if outcome := command.GetRecordOutcome(); outcome != nil {
		s.calls.addReceipt(newCallReceipt(call.GetReceiptKey(), call, outcome))
		return DecodeRefusal(outcome)
	}
	if dataset, found := s.datasets.Get(command.GetCreateDataset().GetName()); found && dataset.isDeleted && len(call.GetReceiptKey()) == 0 {
		// It could be a late attempt of the call that created the deleted dataset.
		return Errorf(Invalid, "creating the deleted dataset %q again needs a call_id: set callId to a unique value, or upgrade the client", dataset.Name)
	}
	first := Submission{Err: s.dispatchCommand(command)}
	if len(result.Submissions) > 0 {
		first.Change = result.Submissions[0].Change
	}
	s.recordCallOutcome(call.GetReceiptKey(), call, first)
	return first.Err
}

// dispatchSubmissionCall has a receipt for each request, because a call can span several log entries.
// It stops after maxBatchWork, and leaves the other requests to a further entry.
func (s *State) dispatchSubmissionCall(command *pb.Command) error {
	submit, result := command.GetSubmitChanges(), s.transaction.result
	keys, hasCallID := submit.GetReceiptKeys(), len(command.GetCall().GetReceiptKey()) > 0
	if len(keys) != len(submit.GetRequests()) {
		return Errorf(Invalid, "the command has %d receipt keys for %d requests", len(keys), len(submit.GetRequests()))
	}
	requests, stagingErr := s.assembleRequests(submit)
	for index, work := 0, 0; index < len(keys) && work < maxBatchWork; index++ {
		var submission Submission
		switch earlier := s.calls.findReceipt(keys[index]); {
		case earlier != nil && hasCallID:
			submission = s.repeatOutcome(earlier)
		case earlier != nil:
			submission.Err = Errorf(earlier.errorCode,
				"%v (the first outcome of this request; to have it evaluated again, set a new call_id or idempotency key)", s.repeatOutcome(earlier).Err)
		case stagingErr != nil:
			return stagingErr
		default:
			refusal := s.checkLostCommits(command)
			if index < len(submit.GetRefusals()) {
				refusal = cmp.Or(DecodeRefusal(submit.GetRefusals()[index]), refusal)
			}
			var beginnings []tombstone
			if position := command.GetCall().GetBeginning(); position != nil && refusal == nil {
				beginnings = s.recordEarlierBeginning(requests[index], position)
			}
			work += s.estimateWork(requests[index])
			submission = s.submitRequest(requests[index], refusal, submit.GetAuthor(), command.GetRecordsDeletions())
			if submission.Err != nil && len(beginnings) > 0 {
				s.withdrawBeginnings(requests[index], beginnings)
			}
			// Without a call ID, the idempotency key's receipt covers a success, and a restore discards it with the change.
			if hasCallID || submission.Err != nil {
				s.recordCallOutcome(keys[index], command.GetCall(), submission)
			}
		}
		result.Submissions = append(result.Submissions, submission)
	}
	return nil
}

func (s *State) recordCallOutcome(key []byte, call *pb.Call, first Submission) {
	outcome := cmp.Or(EncodeRefusal(first.Err), &pb.CallOutcome{Change: first.Change.GetId()})
	if ErrorCode(outcome.GetErrorCode()) != Unavailable {
		s.calls.addReceipt(newCallReceipt(key, call, outcome))
	}
}

func (s *State) repeatOutcome(earlier *callReceipt) (first Submission) {
	if earlier.errorCode != 0 {
		first.Err = &Error{Code: earlier.errorCode, Message: cmp.Or(earlier.message, omittedRefusalText)}
	} else if earlier.change != 0 {
		first.Change, first.Err = s.GetChange(earlier.change)
	}
	return first
}
