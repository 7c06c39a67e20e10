package catalog

import (
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file builds the effects that need no resolution. pb.CatalogEffect describes them.

// NewInitializeEffect begins a cluster at MaxCommandVersion. A repetition has no effect.
func NewInitializeEffect(clusterID string, initial *pb.Settings) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_Initialize{Initialize: &pb.Initialize{ClusterId: clusterID, Settings: initial, CommandVersion: MaxCommandVersion}}}
}

// NewDecideEffect decides a change whose additions have their floors.
func NewDecideEffect(changeID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_DecideChange{DecideChange: changeID}}
}

// NewPublishEffect makes a change visible for which CanPublish holds.
func NewPublishEffect(changeID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_PublishChange{PublishChange: changeID}}
}

// NewFailEffect ends an undecided change without stamping its keys.
func NewFailEffect(changeID uint64, message string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_FailChange{FailChange: &pb.FailChange{Id: changeID, Message: message}}}
}

// NewCancelEffect ends an undecided change, and stamps its keys.
func NewCancelEffect(changeID uint64, author string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_CancelChange{CancelChange: &pb.CancelChange{Id: changeID, Author: author}}}
}

// NewExpireEffect ends the retention of a replaced version.
func NewExpireEffect(versionID uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_ExpireVersion{ExpireVersion: versionID}}
}

// NewRootEffect sets or replaces a root. format is ignored if the version has one.
func NewRootEffect(versionID uint64, root []byte, format pb.ChunkFormat) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SetRoot{SetRoot: &pb.SetRoot{Version: versionID, Root: root, Format: format}}}
}

// NewObjectStateEffect sets the state of a live version's object. ObjectWrong fails an undecided change.
func NewObjectStateEffect(versionID uint64, state pb.ObjectState) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SetObjectState{SetObjectState: &pb.SetObjectState{Version: versionID, State: state}}}
}

// NewSettingsEffect changes the settings that values names.
func NewSettingsEffect(values map[string]string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_UpdateSettings{UpdateSettings: &pb.Settings{Values: values}}}
}

// NewEndRetentionHoldEffect lets a lowered retention take effect.
func NewEndRetentionHoldEffect() *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_EndRetentionHold{EndRetentionHold: true}}
}

// NewRevokeEffect revokes a node's name.
func NewRevokeEffect(name string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_RevokeNode{RevokeNode: &pb.RevokeNode{Name: name}}}
}

// NewDrainEffect begins or ends an administrator's drain. The catalog does not check that the worker exists.
func NewDrainEffect(name string, isDraining bool) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SetDraining{SetDraining: &pb.SetDraining{Name: name, Draining: isDraining}}}
}

// NewArchiveEffect records the URL of the archive.
func NewArchiveEffect(archiveURL string) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_SetArchive{SetArchive: &pb.ArchiveLocation{Url: archiveURL}}}
}

// NewEpochEffect begins the epoch of Commit.Number. lastKnownNumber is zero unless the catalog comes from a backup.
func NewEpochEffect(lastKnownNumber uint64) *pb.CatalogEffect {
	return &pb.CatalogEffect{Effect: &pb.CatalogEffect_BeginEpoch{BeginEpoch: &pb.BeginEpoch{LastKnownNumber: lastKnownNumber}}}
}

// NewRefusalEffect stores refusal, which must be an *Error, as the outcome of call.
func NewRefusalEffect(call *pb.Call, refusal error) *pb.CatalogEffect {
	return &pb.CatalogEffect{Call: call, Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: EncodeRefusal(refusal)}}
}
