package consensus

import (
	"fmt"
	"slices"
	"strings"
)

const archiveProblemPrefix = "it is recovering or has no leader, and cannot use the archive: "

// DescribeProblem says why this node is not ready, or that its disk is slow. It is empty otherwise.
func (n *Node) DescribeProblem() string {
	latency, diskDescription := n.store.disk.getLatency()
	switch {
	case n.hasDiskFailed.Load():
		return "its disk has failed: " + diskDescription
	case n.hasDiverged.Load():
		return "its state differs from another scheduler's, and none confirms it: " + n.describeRemedy()
	case latency > n.getTimeouts().minDisk:
		return "its disk is slow or failing: " + diskDescription
	case n.archive.getProblem() != "" && !isClosed(n.recovery.answered):
		return archiveProblemPrefix + n.archive.getProblem() + ", and " + string(n.recovery.getEvidence())
	case n.archive.getProblem() != "":
		return archiveProblemPrefix + n.archive.getProblem()
	case n.hasPeersOfTwoHistories():
		return "the data directories of the other two schedulers belong to different clusters: empty the outdated one"
	case !isClosed(n.recovery.answered):
		return "it is recovering, and waits for both other schedulers or a recovery from the archive, because " + string(n.recovery.getEvidence())
	case !isClosed(n.recovery.ready):
		return "it is recovering, and waits for a commit"
	case n.isStalled():
		return "it is blocked or overloaded, and applies no commits"
	}
	return n.describeLeadershipProblem()
}

// describeRemedy returns the step on this node's machine that ends its problem, if there is one.
func (n *Node) describeRemedy() string {
	latency, _ := n.store.disk.getLatency()
	needsProof := !isClosed(n.recovery.answered) || !n.recovery.allowsCandidate(n.store.getLastPosition())
	switch {
	case n.hasDiverged.Load():
		return fmt.Sprintf("restart %s while both other schedulers run, even if one has diverged too; if it still differs, restart it with an empty data directory %s", n.config.Name, n.config.Directory)
	case latency > n.getTimeouts().minDisk:
		return fmt.Sprintf("repair the disk of %s, or move its data directory to another disk", n.config.Name)
	case n.isStalled():
		return "restart " + n.config.Name
	case needsProof && !n.recovery.getEvidence().showsLostData():
		return fmt.Sprintf("if %s last served from this very disk, and not on a copy, run 'chunksched scheduler vouch --data-dir %s' on its machine", n.config.Name, n.config.Directory)
	case n.describeLeadershipProblem() != "":
		return fmt.Sprintf("fix the upgrade error that %s reports", n.config.Name)
	}
	return ""
}

// DiagnoseOutage says why members have no working leader, and what restores one.
func DiagnoseOutage(members []Member) (cause, remedy string) {
	var causes, remedies []string
	// A vouched scheduler needs a peer that can start without the third.
	isVouchingFutile := slices.ContainsFunc(members, func(member Member) bool { return member.needsBothPeers })
	for _, member := range members {
		if member.Problem != "" {
			causes = append(causes, member.Name+": "+member.Problem)
		}
		isFutile := isVouchingFutile && member.State == StateRecovering
		if member.Remedy != "" && !isFutile {
			remedies = append(remedies, member.Remedy)
		}
	}
	if slices.ContainsFunc(members, func(member Member) bool { return strings.HasPrefix(member.Problem, archiveProblemPrefix) }) {
		remedies = slices.Insert(remedies, 0, "end the archive's problem that the cause names")
	}
	if len(remedies) == 0 {
		causes = append(causes, "all three schedulers run, but none has completed an election and a commit")
		remedies = append(remedies, "check the network between the schedulers in both directions, and their CPU load")
	}
	return strings.Join(causes, "; "), strings.Join(remedies, "; or ")
}
