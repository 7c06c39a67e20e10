package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Commit describes the log command that applies an effect.
type Commit struct {
	// Number is the snapshot number that the command takes, if it takes one.
	Number uint64
	// Generation is the one that an earlier effect of the command has reserved, or zero.
	Generation uint64
	// Elapsed is the cluster's committed monotonic time.
	Elapsed time.Duration
	// UnixMilliseconds is for display, and selects the periods of usage.
	UnixMilliseconds int64
}

// Outcome is the result of one effect.
type Outcome struct {
	Err error
	// Record is nil if the catalog is unmodified. A refusal has one if it stored a call's receipt.
	Record *pb.CatalogRecord
	// TakesNumber means that the command must take Commit.Number.
	TakesNumber bool
	// Change answers a submission, a cancellation and the deletion of a dataset.
	Change *pb.Change
	// Objects answers the addition and the collection of uploads.
	Objects []*pb.OriginObject
	// IsRepeated means that an earlier attempt of the effect's call determined Err, Change and Claim.
	IsRepeated bool
	// Claim is the message of the call's first record_outcome.
	Claim string
}

// Observer is called during Apply. Its methods must not apply effects.
type Observer interface {
	// OnVersionAdded precedes the first OnChangeUpdated of the version's change, unless it is a part.
	OnVersionAdded(version Version)
	OnVersionUpdating(version Version)
	// OnVersionUpdated gets a copy of the former contents, which is valid during the call.
	OnVersionUpdated(version, previous Version)
	// OnChangeUpdated follows a submission, a decision and the end of a change.
	OnChangeUpdated(change Change)
	OnDatasetUpdated(dataset Dataset)
	// OnFinalizedKeyUpdated is called instead of OnDatasetUpdated.
	OnFinalizedKeyUpdated(dataset Dataset)
	OnSettingsUpdated()
	OnNodeRevoked(name string)
	OnDrainUpdated(name string, isDraining bool)
}

// NopObserver ignores every call.
type NopObserver struct{}

// OnVersionAdded implements Observer.
func (NopObserver) OnVersionAdded(Version) {}

// OnVersionUpdating implements Observer.
func (NopObserver) OnVersionUpdating(Version) {}

// OnVersionUpdated implements Observer.
func (NopObserver) OnVersionUpdated(_, _ Version) {}

// OnChangeUpdated implements Observer.
func (NopObserver) OnChangeUpdated(Change) {}

// OnDatasetUpdated implements Observer.
func (NopObserver) OnDatasetUpdated(Dataset) {}

// OnFinalizedKeyUpdated implements Observer.
func (NopObserver) OnFinalizedKeyUpdated(Dataset) {}

// OnSettingsUpdated implements Observer.
func (NopObserver) OnSettingsUpdated() {}

// OnNodeRevoked implements Observer.
func (NopObserver) OnNodeRevoked(string) {}

// OnDrainUpdated implements Observer.
func (NopObserver) OnDrainUpdated(string, bool) {}

// SetObserver replaces the observer.
func (c *Catalog) SetObserver(observer Observer) { c.observer = observer }

// Apply executes one effect atomically. The outcome's record refers to effect, so the caller must not modify it.
func (c *Catalog) Apply(effect *pb.CatalogEffect, commit Commit) Outcome {
	outcome := c.applyEffect(effect, commit)
	if outcome.Record != nil {
		c.hashRecord(outcome.Record)
	}
	return outcome
}

func (c *Catalog) applyEffect(effect *pb.CatalogEffect, commit Commit) Outcome {
	if c.clusterID == "" && effect.GetInitialize() == nil {
		return Outcome{Err: Errorf(Unavailable, "the cluster is not yet initialized")}
	}
	call := effect.GetCall()
	if outcome, found := c.FindOutcome(call); found {
		return outcome
	}
	c.commit, c.outcome = commit, Outcome{}
	err := c.dispatchEffect(effect)
	outcome := c.outcome
	outcome.Err = err
	if hasReceipt := c.recordCallOutcome(call, outcome); err != nil {
		if !hasReceipt {
			return outcome
		}
		effect = NewRefusalEffect(call, err)
	}
	c.sequence++
	outcome.Record = &pb.CatalogRecord{
		Sequence: c.sequence, Effect: effect, Generation: c.commit.Generation,
		ElapsedNanoseconds: int64(commit.Elapsed), UnixMilliseconds: commit.UnixMilliseconds,
	}
	if outcome.TakesNumber {
		outcome.Record.Number = c.commit.Number
	}
	return outcome
}

// Replay applies the record that follows Sequence. After an error, the catalog must be discarded.
func (c *Catalog) Replay(record *pb.CatalogRecord) error {
	if record.GetSequence() != c.sequence+1 {
		return fmt.Errorf("catalog record %d does not follow record %d", record.GetSequence(), c.sequence)
	}
	outcome := c.applyEffect(record.GetEffect(), Commit{
		Number: record.GetNumber(), Generation: record.GetGeneration(),
		Elapsed: time.Duration(record.GetElapsedNanoseconds()), UnixMilliseconds: record.GetUnixMilliseconds(),
	})
	// A refusal is recorded as a record_outcome, so that of any other effect would drop an acknowledged change.
	if outcome.Record == nil || outcome.Err != nil && record.GetEffect().GetRecordOutcome().GetErrorCode() == 0 {
		return fmt.Errorf("catalog record %d cannot be applied: %w", record.GetSequence(), cmp.Or(outcome.Err, errors.New("its call already has an outcome")))
	}
	c.hashRecord(record)
	return nil
}

// takeNumber returns the number of the current command, and makes the command take it.
func (c *Catalog) takeNumber() uint64 {
	c.outcome.TakesNumber, c.lastNumber = true, max(c.lastNumber, c.commit.Number)
	return c.commit.Number
}

// dispatchEffect modifies nothing if it returns an error.
func (c *Catalog) dispatchEffect(message *pb.CatalogEffect) error {
	switch effect := message.GetEffect().(type) {
	case *pb.CatalogEffect_Initialize:
		return c.applyInitialize(effect.Initialize)
	case *pb.CatalogEffect_CreateDataset:
		return c.applyCreateDataset(effect.CreateDataset, message.GetCall())
	case *pb.CatalogEffect_UpdateDataset:
		return c.applyUpdateDataset(effect.UpdateDataset)
	case *pb.CatalogEffect_DeleteDataset:
		return c.applyDeleteDataset(effect.DeleteDataset)
	case *pb.CatalogEffect_SubmitChange:
		return c.applySubmitChange(effect.SubmitChange)
	case *pb.CatalogEffect_DecideChange:
		return c.applyDecideChange(effect.DecideChange)
	case *pb.CatalogEffect_PublishChange:
		return c.applyPublishChange(effect.PublishChange)
	case *pb.CatalogEffect_WithdrawDecision:
		return c.applyWithdrawDecision(effect.WithdrawDecision)
	case *pb.CatalogEffect_ReopenChange:
		return c.applyReopenChange(effect.ReopenChange)
	case *pb.CatalogEffect_EnableParts:
		c.arePartsEnabled = true
	case *pb.CatalogEffect_SplitVersion:
		return c.applySplitVersion(effect.SplitVersion)
	case *pb.CatalogEffect_DiscardParts:
		return c.applyDiscardParts(effect.DiscardParts)
	case *pb.CatalogEffect_JoinParts:
		return c.applyJoinParts(effect.JoinParts)
	case *pb.CatalogEffect_CancelChange:
		return c.applyCancelChange(effect.CancelChange)
	case *pb.CatalogEffect_FailChange:
		return c.applyFailChange(effect.FailChange.GetId(), effect.FailChange.GetMessage())
	case *pb.CatalogEffect_ExpireVersion:
		return c.applyExpireVersion(effect.ExpireVersion)
	case *pb.CatalogEffect_AcceptSchema:
		return c.applyAcceptSchema(effect.AcceptSchema)
	case *pb.CatalogEffect_SetRoot:
		return c.applySetRoot(effect.SetRoot)
	case *pb.CatalogEffect_SetObjectState:
		return c.applySetObjectState(effect.SetObjectState)
	case *pb.CatalogEffect_UpdateSettings:
		return c.applyUpdateSettings(effect.UpdateSettings)
	case *pb.CatalogEffect_EndRetentionHold:
		c.heldRetention, c.heldSince = 0, 0
	case *pb.CatalogEffect_RevokeNode:
		return c.applyRevokeNode(effect.RevokeNode.GetName())
	case *pb.CatalogEffect_AddInvitation:
		return c.applyAddInvitation(effect.AddInvitation)
	case *pb.CatalogEffect_ClaimInvitation:
		return c.applyClaimInvitation(effect.ClaimInvitation)
	case *pb.CatalogEffect_RevokeInvitation:
		return c.applyRevokeInvitation(effect.RevokeInvitation)
	case *pb.CatalogEffect_RecordUsage:
		c.applyRecordUsage(effect.RecordUsage)
	case *pb.CatalogEffect_SetDraining:
		c.applySetDraining(effect.SetDraining)
	case *pb.CatalogEffect_AddUpload:
		c.applyAddUpload(effect.AddUpload)
	case *pb.CatalogEffect_CollectUploads:
		return c.applyCollectUploads(effect.CollectUploads)
	case *pb.CatalogEffect_ForgetUploads:
		c.applyForgetUploads(effect.ForgetUploads.GetNames())
	case *pb.CatalogEffect_RecordOutcome:
		c.outcome.Claim = effect.RecordOutcome.GetMessage()
		if id := effect.RecordOutcome.GetChange(); id != 0 {
			return c.answerWithChange(id)
		}
		return DecodeRefusal(effect.RecordOutcome)
	case *pb.CatalogEffect_SetArchive:
		if c.archive = effect.SetArchive; c.archive.GetInheritsUploads() {
			c.InheritUploads()
		}
	case *pb.CatalogEffect_UpdateRoster:
		c.applyUpdateRoster(effect.UpdateRoster)
	case *pb.CatalogEffect_BeginEpoch:
		return c.applyBeginEpoch(effect.BeginEpoch)
	case *pb.CatalogEffect_EndRecovery:
		c.recoveredSequence = 0
		c.confirmRecovery()
	case *pb.CatalogEffect_ConfirmRecovery:
		c.confirmRecovery()
	case *pb.CatalogEffect_RecordLostPosition:
		c.RecordLostPosition(generation.ParsePosition(effect.RecordLostPosition))
	case *pb.CatalogEffect_RecordRollback:
		c.rolledBackNumber = effect.RecordRollback
	case *pb.CatalogEffect_RecordNodeReport:
		c.hasNodeReported = true
	case *pb.CatalogEffect_SetExtendedLeaseNames:
		c.setExtendedLeaseNames(effect.SetExtendedLeaseNames.GetNames())
	case *pb.CatalogEffect_RaiseCommandVersion:
		return c.applyCommandVersion(effect.RaiseCommandVersion)
	case *pb.CatalogEffect_ReserveGeneration:
		c.reserveGeneration()
	case *pb.CatalogEffect_RecordCommitAges:
		c.commitAges = effect.RecordCommitAges
	default:
		return Errorf(Invalid, "unknown effect type %T", effect)
	}
	return nil
}

func (c *Catalog) answerWithChange(id uint64) (err error) {
	c.outcome.Change, err = c.GetChange(id)
	return err
}
