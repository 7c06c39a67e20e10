package scheduler

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives the effect of an API call the identity by which the catalog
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
		*pb.CreateDatasetRequest, *pb.RevokeNodeRequest, *pb.RevokeOperatorRequest, *pb.RevokeInvitationRequest, *pb.TransferLeaderRequest:
		return false
	}
	return true
}

func checkCallID(request callRequest) error {
	switch id := request.GetCallId(); {
	case len(id) > maxCallIDLength:
		return catalog.Errorf(catalog.Invalid, "the call_id has %d bytes, expected at most %d", len(id), maxCallIDLength)
	case id == "" && needsCallID(request):
		return catalog.Errorf(catalog.Invalid,
			"the request has no call_id, so a late attempt could undo later calls: set callId to a unique value that only its retries repeat, or upgrade the client")
	}
	return nil
}

// identifyCall is for every call but a submission, whose requests each have their own identity.
func identifyCall(ctx context.Context, request callRequest) (*pb.Call, error) {
	caller := getCaller(ctx).Name
	call := &pb.Call{RequestHash: binary.BigEndian.Uint64(hashMessage([]byte(proto.MessageName(request)), request))}
	if id := request.GetCallId(); id != "" {
		call.ReceiptKey = hashMessage(fmt.Appendf(nil, "%q %q", caller, id), nil)
	}
	if request, concernsChange := request.(changeCallRequest); concernsChange {
		call.Owner, call.ClusterId = caller, request.GetClusterId()
	}
	if request, isOrdered := request.(interface{ GetPreviousCall() uint64 }); isOrdered {
		call.PreviousCall = request.GetPreviousCall()
	}
	if request, hasDataset := request.(interface{ GetDataset() *pb.Dataset }); hasDataset {
		// The resolution would drop an unknown field.
		if err := placement.CheckKnownFields(request.GetDataset()); err != nil {
			return nil, err
		}
	}
	return call, checkCallID(request)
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
	return digest[:catalog.CallKeyBytes]
}

// commitCall is commitEffect for the first attempt of a call. Any other gets the first one's outcome.
func (s *server) commitCall(ctx context.Context, request callRequest, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	return s.commitResolvedCall(ctx, request, func(time.Duration) (*pb.CatalogEffect, error) { return effect, nil })
}

// commitResolvedCall is commitCall for an effect that depends on the state. It calls resolve under the mutex.
func (s *server) commitResolvedCall(ctx context.Context, request callRequest, resolve func(now time.Duration) (*pb.CatalogEffect, error)) (catalog.Outcome, error) {
	call, err := identifyCall(ctx, request)
	if err != nil {
		return catalog.Outcome{}, err
	}
	for range maxStaleCommits {
		effect, err := readAsLeader(s, resolve)
		if err != nil {
			if effect = buildRefusalEffect(call, err); effect == nil {
				// No commit has shown that the state was current.
				return catalog.Outcome{}, cmp.Or(s.node.Barrier(ctx), err)
			}
		}
		effect.Call = call
		if outcome, err := s.commitEffect(ctx, effect); !hasErrorCode(err, catalog.Stale) {
			return outcome, err
		}
	}
	return catalog.Outcome{}, errContention
}

// buildRefusalEffect stores a refusal, because a late attempt of the call might be accepted. It
// returns nil if err is transient, or if the call has no identity.
func buildRefusalEffect(call *pb.Call, err error) *pb.CatalogEffect {
	if refusal, isRefusal := errors.AsType[*catalog.Error](err); !isRefusal || refusal.Code == catalog.Unavailable || len(call.GetReceiptKey()) == 0 {
		return nil
	}
	return catalog.NewRefusalEffect(call, err)
}

// claimCall precedes an action that is no effect. It returns the claim of the call's first attempt.
func (s *server) claimCall(ctx context.Context, request callRequest, claim string) (string, error) {
	call, err := identifyCall(ctx, request)
	if err != nil || call.GetReceiptKey() == nil {
		return claim, err
	}
	// It does not wait for the archive, because a transfer may be the remedy for a leader that cannot reach it.
	effect := &pb.CatalogEffect{Call: call, Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: &pb.CallOutcome{Message: claim}}}
	outcome, err := s.proposeEffect(ctx, effect)
	return outcome.Claim, err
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

// commitCollection lets a further attempt of the call only finish the deletions that were committed.
func (s *server) commitCollection(ctx context.Context, request *pb.CollectOriginRequest, collection *pb.CollectUploads) (catalog.Outcome, error) {
	if len(collection.GetUrls()) == 0 {
		_, err := s.claimCall(ctx, request, "")
		return catalog.Outcome{}, err
	}
	effect := &pb.CatalogEffect_CollectUploads{CollectUploads: collection}
	result, err := s.commitCall(ctx, request, &pb.CatalogEffect{Effect: effect})
	if err != nil || !result.IsRepeated {
		return result, err
	}
	collection.OlderThanNanoseconds = math.MaxInt64
	return s.commitEffect(ctx, &pb.CatalogEffect{Effect: effect})
}
