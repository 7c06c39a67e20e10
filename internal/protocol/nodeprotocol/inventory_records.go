package nodeprotocol

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// AreRecordsCompleteWithoutInventory reports whether a drain can end although the worker is not reconciled.
// A dead worker gives no inventory, and only an inventory rebuilds the replica records after a recovery or a restore.
func AreRecordsCompleteWithoutInventory(status *pb.WorkerStatus, epoch uint64) bool {
	return status.GetLiveness() == pb.Liveness_LIVENESS_DEAD && (epoch == 0 || status.GetWasReconciled())
}
