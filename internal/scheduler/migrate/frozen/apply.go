package frozen

import (
	"time"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// Result is the outcome of one command and everything that it changed.
type Result struct {
	// Err is the refusal of the whole command.
	Err error
	// Submissions answers the requests of a SubmitChanges command, and DeleteDataset. With
	// a Call, it may answer only the first requests; the others then had no effect.
	Submissions []Submission
	// Skipped holds the operations of a Cycle whose preconditions did not hold.
	Skipped []*pb.Operation
}

// Apply executes the command of a log entry of the given Raft term.
func (s *State) Apply(term uint64, command *pb.Command) *Result {
	if term != s.term {
		s.term = term
		s.expireStagings(true)
	}
	result := s.beginTransaction()
	s.raiseCommandVersion(command.GetCommandVersion())
	command = restrictToVersion(command, s.commandVersion)
	s.transaction.unixMilliseconds = command.GetUnixMilliseconds()
	s.recordUpgradeTime()
	result.Err = s.dispatchCall(command)
	s.commitTransaction()
	return result
}

func (s *State) dispatchCommand(command *pb.Command) error {
	if initialize := command.GetInitialize(); initialize != nil {
		return s.applyInitialize(initialize)
	}
	if s.clusterID == "" {
		return Errorf(Unavailable, "the cluster is not yet initialized")
	}
	if err := s.checkLostCommits(command); err != nil {
		return err
	}
	recordsDeletions := command.GetRecordsDeletions()
	switch command := command.GetCommand().(type) {
	case *pb.Command_Cycle:
		return s.applyCycle(command.Cycle)
	case *pb.Command_Barrier:
		s.applyBarrier(command.Barrier)
		return nil
	case *pb.Command_SubmitChanges:
		return s.applySubmitChanges(command.SubmitChanges, recordsDeletions)
	case *pb.Command_StageChunks:
		s.applyStageChunks(command.StageChunks)
		return nil
	case *pb.Command_CancelChange:
		return s.applyCancelChange(command.CancelChange.GetId())
	case *pb.Command_CreateDataset:
		return s.applyCreateDataset(command.CreateDataset)
	case *pb.Command_UpdateDataset:
		return s.applyUpdateDataset(command.UpdateDataset)
	case *pb.Command_UpdateSettings:
		return s.applyUpdateSettings(command.UpdateSettings)
	case *pb.Command_SetDraining:
		return s.applySetDraining(command.SetDraining)
	case *pb.Command_MarkDead:
		return s.applyMarkDead(command.MarkDead)
	case *pb.Command_RevokeNode:
		return s.applyRevokeNode(command.RevokeNode)
	case *pb.Command_DeleteDataset:
		return s.applyDeleteDataset(command.DeleteDataset)
	case *pb.Command_RegisterUpload:
		s.applyRegisterUpload(command.RegisterUpload)
		return nil
	case *pb.Command_CollectUploads:
		return s.applyCollectUploads(command.CollectUploads)
	case *pb.Command_ForgetUploads:
		s.applyForgetUploads(command.ForgetUploads.GetNames())
		return nil
	default:
		return Errorf(Invalid, "unknown command type %T", command)
	}
}

func (s *State) applyInitialize(command *pb.Initialize) error {
	if s.clusterID != "" {
		return nil
	}
	if command.GetClusterId() == "" {
		return Errorf(Invalid, "the cluster ID is empty")
	}
	initial, err := decodeSettings(command.GetSettings())
	if err != nil {
		return Errorf(Invalid, "%v", err)
	}
	initial.PreferOrigin = initial.PreferOrigin && s.HasVersion2()
	s.clusterID, s.settings = command.GetClusterId(), initial
	s.takeNumber()
	return nil
}

func (s *State) applyBarrier(barrier *pb.Barrier) {
	if s.HasLostCommits() {
		return
	}
	s.watermark = max(s.watermark, min(barrier.GetWatermark(), s.number))
	s.addElapsedTime(time.Duration(barrier.GetElapsedNanoseconds()), barrier.GetElapsedSince())
	s.expireStagings(false)
	if barrier.GetGateways() != nil {
		s.setGateways(barrier.GetGateways().GetNames())
	}
	if barrier.GetSkipUnixMilliseconds() != 0 {
		s.skipNumbers(barrier.GetSkipUnixMilliseconds())
	}
}

func (s *State) applyUpdateSettings(values *pb.Settings) error {
	if _, isSet := values.GetValues()["prefer_origin"]; isSet && !s.HasVersion2() {
		return s.RequireVersion(2, "the setting prefer_origin")
	}
	updated, err := s.settings.With(values.GetValues())
	if err != nil {
		return Errorf(Invalid, "%v", err)
	}
	// Deletions may have been resumed during the restore, so the confirmation need not change the setting.
	_, setsPauseDeletions := values.GetValues()["pause_deletions"]
	admitsPublishers := s.arePublishersPaused && setsPauseDeletions && !updated.PauseDeletions
	if updated == s.settings && !admitsPublishers {
		return nil
	}
	if updated.Retention() < s.settings.Retention() {
		// Gateways may route by the former values for one more former retention.
		s.heldRetention, s.heldSince = s.Retention(), s.transaction.number
	}
	if admitsPublishers {
		s.arePublishersPaused, s.areRevocationsUnknown = false, false
		s.restoreEnd = s.GetHistoryPosition().ToProto()
		for change := range s.PendingChanges() {
			s.releaseChange(change)
		}
	}
	s.settings = updated
	s.takeNumber()
	return nil
}
