package scheduler

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives the command of an API call the identity by which package state
// recognizes a further attempt of that call.

const maxCallIDLength = 128

// callRequest is the request of a call that modifies the cluster.
type callRequest interface {
	proto.Message
	GetCallId() string
}

// needsCallID is false if a late attempt is harmless, or is recognized by other means.
func needsCallID(request callRequest) bool {
	switch request.(type) {
	case *pb.SubmitChangeRequest, *pb.SubmitChangesRequest, *pb.CancelChangeRequest,
		*pb.CreateDatasetRequest, *pb.RevokeNodeRequest, *pb.TransferLeaderRequest:
		return false
	}
	return true
}

func (s *server) identifyCall(ctx context.Context, request callRequest) (*pb.Call, error) {
	id := request.GetCallId()
	switch {
	case len(id) > maxCallIDLength:
		return nil, catalog.Errorf(catalog.Invalid, "the call_id has %d bytes, expected at most %d", len(id), maxCallIDLength)
	case id == "" && needsCallID(request):
		return nil, catalog.Errorf(catalog.Invalid,
			"the request has no call_id, so a late attempt could undo later calls: set callId to a unique value that only its retries repeat, or upgrade the client")
	}
	call, caller := &pb.Call{}, getCaller(ctx).Name
	if id != "" {
		call.ReceiptKey = hashMessage(fmt.Appendf(nil, "%q %q", caller, id), nil)
	}
	if request, concernsChange := request.(changeCallRequest); concernsChange {
		call.Owner, call.ClusterId = caller, request.GetClusterId()
	}
	if request, isOrdered := request.(interface{ GetPreviousCall() uint64 }); isOrdered {
		call.PreviousCall = request.GetPreviousCall()
	}
	return call, nil
}

// changeCallRequest is that of a call that a publisher may make.
type changeCallRequest interface {
	callRequest
	GetClusterId() string
}

// hashMessage returns a receipt's key. It appends to prefix.
func hashMessage(prefix []byte, message proto.Message) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(prefix, message) // A message that was decoded can be encoded.
	digest := sha256.Sum256(encoded)
	return digest[:placement.CallKeyBytes]
}

// commitCall is commitCommand for the first attempt of a call. Any other gets the first one's outcome.
func (s *server) commitCall(ctx context.Context, request callRequest, command *pb.Command) (*placement.Result, error) {
	return s.commitCheckedCall(ctx, request, command, nil)
}

// commitCheckedCall takes the result of the checks that only the leader can make. Their
// refusal is committed instead of command, because a late attempt might pass them.
func (s *server) commitCheckedCall(ctx context.Context, request callRequest, command *pb.Command, checkErr error) (*placement.Result, error) {
	call, err := s.identifyCall(ctx, request)
	if err != nil {
		return nil, err
	}
	if checkErr != nil {
		refusal := placement.EncodeRefusal(checkErr)
		if call.GetReceiptKey() == nil || refusal == nil || catalog.ErrorCode(refusal.GetErrorCode()) == catalog.Unavailable {
			return nil, checkErr
		}
		command = &pb.Command{Command: &pb.Command_RecordOutcome{RecordOutcome: refusal}}
	}
	if command.Call = call; call != nil {
		call.RequestHash = binary.BigEndian.Uint64(hashMessage([]byte(proto.MessageName(request)), request))
	}
	return s.commitCommand(ctx, command)
}

// claimCall precedes an effect that is no command. It returns the claim of the call's first attempt.
func (s *server) claimCall(ctx context.Context, request callRequest, claim string) (string, error) {
	call, err := s.identifyCall(ctx, request)
	if call.GetReceiptKey() == nil {
		return claim, err
	}
	result, err := s.commitCall(ctx, request, &pb.Command{Command: &pb.Command_RecordOutcome{RecordOutcome: &pb.CallOutcome{Message: claim}}})
	if err != nil {
		return "", err
	}
	return result.Claim, nil
}

// claimTransfer admits a transfer only in the term of the call's first attempt. isDone
// means that leadership has since moved to this scheduler, as the call asked.
func (s *server) claimTransfer(ctx context.Context, request *pb.TransferLeaderRequest) (isDone bool, err error) {
	prefix := s.name + " in term "
	claim, err := readAsLeader(s, func(time.Duration) (string, error) { return fmt.Sprint(prefix, s.leadership.Term), nil })
	if err != nil {
		return false, err
	}
	first, err := s.claimCall(ctx, request, claim)
	switch {
	case err != nil || first == claim:
		return false, err
	case request.GetName() == s.name || request.GetName() == "" && !strings.HasPrefix(first, prefix):
		return true, nil
	}
	return false, catalog.Errorf(catalog.AlreadyExists, "the call was first attempted on %s, and the leader is now %s: to repeat it, use a new call_id", first, claim)
}

// claimRestore admits only the first attempt of a restore. The function that it returns must
// precede the commit: it refuses a call that another restore has overtaken.
func (s *server) claimRestore(ctx context.Context, first *pb.RestoreRequest) (checkOrder func() error, err error) {
	claim := rand.Text()
	if firstClaim, err := s.claimCall(ctx, &pb.RestoreRequest{CallId: first.GetCallId()}, claim); err != nil {
		return nil, err
	} else if firstClaim != claim {
		return nil, catalog.Errorf(catalog.AlreadyExists, "a restore with this call_id was attempted already: `status` shows whether it took effect")
	}
	clusterID, number := first.GetObservedClusterId(), first.GetObservedSnapshot()
	checkOrder = func() error {
		if err := s.node.Barrier(ctx); err != nil {
			// After the claim, no other leader may repeat the attempt.
			return catalog.Errorf(catalog.Unavailable, "nothing was restored: %v", err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		current := s.machine.State()
		if clusterID == "" {
			clusterID, number = current.ClusterID(), current.Number()
		}
		if clusterID != current.ClusterID() || current.HasRestoreSince(number) {
			return catalog.Errorf(catalog.Conflict, "another restore has followed snapshot %d, at which this one began", number)
		}
		return nil
	}
	return checkOrder, checkOrder()
}

// commitCollection lets a further attempt of the call only finish the deletions that were committed.
func (s *server) commitCollection(ctx context.Context, request *pb.CollectOriginRequest, collection *pb.CollectUploads) (*placement.Result, error) {
	if len(collection.GetUrls()) == 0 {
		_, err := s.claimCall(ctx, request, "")
		return &placement.Result{}, err
	}
	command := &pb.Command_CollectUploads{CollectUploads: collection}
	result, err := s.commitCall(ctx, request, &pb.Command{Command: command})
	if err != nil || !result.IsRepeated {
		return result, err
	}
	collection.OlderThanNanoseconds = math.MaxInt64
	return s.commitCommand(ctx, &pb.Command{Command: command})
}
