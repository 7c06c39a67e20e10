// Package apicall identifies an API call: its caller, and the key by which the catalog
// recognizes a further attempt of it.
package apicall

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxCallIDLength = 128

// Request is the request of a call that modifies the cluster.
type Request interface {
	proto.Message
	GetCallId() string
}

// needsCallID is false if a late attempt is harmless, or is recognized by other means.
func needsCallID(request Request) bool {
	switch request.(type) {
	case *pb.SubmitChangeRequest, *pb.SubmitChangesRequest, *pb.CancelChangeRequest,
		*pb.CreateDatasetRequest, *pb.RevokeNodeRequest, *pb.RevokeOperatorRequest, *pb.RevokeInvitationRequest, *pb.TransferLeaderRequest:
		return false
	}
	return true
}

// CheckID refuses a call_id that is too long, or that is missing and needed.
func CheckID(request Request) error {
	switch id := request.GetCallId(); {
	case len(id) > maxCallIDLength:
		return catalog.Errorf(catalog.Invalid, "the call_id has %d bytes, expected at most %d", len(id), maxCallIDLength)
	case id == "" && needsCallID(request):
		return catalog.Errorf(catalog.Invalid,
			"the request has no call_id, so a late attempt could undo later calls: set callId to a unique value that only its retries repeat, or upgrade the client")
	}
	return nil
}

// Identify is for every call but a submission, whose requests each have their own identity.
func Identify(ctx context.Context, request Request) (*pb.Call, error) {
	caller := GetCaller(ctx).Name
	call := &pb.Call{RequestHash: binary.BigEndian.Uint64(HashMessage([]byte(proto.MessageName(request)), request))}
	if id := request.GetCallId(); id != "" {
		call.ReceiptKey = HashMessage(fmt.Appendf(nil, "%q %q", caller, id), nil)
	}
	if request, concernsChange := request.(ChangeRequest); concernsChange {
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
	return call, CheckID(request)
}

// ChangeRequest is that of a call that a publisher may make.
type ChangeRequest interface {
	Request
	GetClusterId() string
}

// HashMessage returns a receipt's key. It appends to prefix.
func HashMessage(prefix []byte, message proto.Message) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(prefix, message) // A message that was decoded can be encoded.
	digest := sha256.Sum256(encoded)
	return digest[:catalog.CallKeyBytes]
}

// BuildRefusalEffect stores a refusal, because a late attempt of the call might be accepted. It
// returns nil if err is transient, or if the call has no identity.
func BuildRefusalEffect(call *pb.Call, err error) *pb.CatalogEffect {
	if refusal, isRefusal := errors.AsType[*catalog.Error](err); !isRefusal || refusal.Code == catalog.Unavailable || len(call.GetReceiptKey()) == 0 {
		return nil
	}
	return catalog.NewRefusalEffect(call, err)
}
