package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file commits the effect of a call once, however many attempts arrive.

// commitCall is Driver.CommitEffect for the first attempt of a call. Any other gets the first one's outcome.
func (s *apiService) commitCall(ctx context.Context, request apicall.Request, effect *pb.CatalogEffect) (catalog.Outcome, error) {
	return s.commitResolvedCall(ctx, request, func(driver.View) (*pb.CatalogEffect, error) { return effect, nil })
}

// commitResolvedCall is commitCall for an effect that depends on the state. It calls resolve under the driver's mutex.
func (s *apiService) commitResolvedCall(ctx context.Context, request apicall.Request, resolve func(driver.View) (*pb.CatalogEffect, error)) (catalog.Outcome, error) {
	call, err := apicall.Identify(ctx, request)
	if err != nil {
		return catalog.Outcome{}, err
	}
	for range driver.MaxStaleCommits {
		effect, err := driver.ReadAsLeader(s.driver, resolve)
		if err != nil {
			if effect = apicall.BuildRefusalEffect(call, err); effect == nil {
				// No commit has shown that the state was current.
				return catalog.Outcome{}, cmp.Or(s.process.Node.Barrier(ctx), err)
			}
		}
		effect.Call = call
		if outcome, err := s.driver.CommitEffect(ctx, effect); !catalog.HasErrorCode(err, catalog.Stale) {
			return outcome, err
		}
	}
	return catalog.Outcome{}, driver.ErrContention
}

// claimCall precedes an action that is no effect. It returns the claim of the call's first attempt.
func (s *apiService) claimCall(ctx context.Context, request apicall.Request, claim string) (string, error) {
	call, err := apicall.Identify(ctx, request)
	if err != nil || call.GetReceiptKey() == nil {
		return claim, err
	}
	// It does not wait for the archive, because a transfer may be the remedy for a leader that cannot reach it.
	effect := &pb.CatalogEffect{Call: call, Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: &pb.CallOutcome{Message: claim}}}
	outcome, err := s.driver.ProposeEffect(ctx, effect)
	return outcome.Claim, err
}

// claimTransfer allows a transfer only in the term of the call's first attempt. isDone
// means that leadership has since moved to this scheduler, as the call asked.
func (s *apiService) claimTransfer(ctx context.Context, request *pb.TransferLeaderRequest) (isDone bool, err error) {
	prefix := s.process.Name + " in term "
	claim, err := driver.ReadAsLeader(s.driver, func(view driver.View) (string, error) { return fmt.Sprint(prefix, view.Leadership.Term), nil })
	if err != nil {
		return false, err
	}
	first, err := s.claimCall(ctx, request, claim)
	switch {
	case err != nil || first == claim:
		return false, err
	case request.GetName() == s.process.Name || request.GetName() == "" && !strings.HasPrefix(first, prefix):
		return true, nil
	}
	return false, catalog.Errorf(catalog.AlreadyExists, "the call was first attempted on %s, and the leader is now %s: to repeat it, use a new call_id", first, claim)
}
