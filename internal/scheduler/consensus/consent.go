package consensus

import (
	"fmt"
	"slices"
)

// This file keeps the nominee from sealing an archive that another member's disk proves to be
// outdated, or that another member does not read.

// diskVerdict is a member's comparison of its disk with the archive. An earlier release sends none, which counts as consent.
type diskVerdict struct {
	// URL and HeadID are those of Seal, and empty if the member cannot read an archive.
	URL    string `json:"url,omitempty"`
	HeadID string `json:"head_id,omitempty"`
	// IsPending means that the comparison is due, and has no result yet.
	IsPending bool `json:"is_pending,omitempty"`
	// Objection is the error of Config.CheckDisk.
	Objection string `json:"objection,omitempty"`
	// input is that of the comparison, or the zero value if there was none.
	input verdictInput
}

type verdictInput struct {
	headID       string
	last         position
	isAuthorized bool
}

func (a *archiveState) getVerdict() diskVerdict {
	if verdict := a.verdict.Load(); verdict != nil {
		return *verdict
	}
	return diskVerdict{IsPending: true}
}

// updateVerdict repeats a consent only if its input has changed, because the comparison replays the disk.
func (n *Node) updateVerdict(seal *Seal, statuses []*nodeStatus, nominee string, isStarting bool) {
	if seal == nil || n.config.CheckDisk == nil {
		n.archive.verdict.Store(&diskVerdict{})
		return
	}
	recovery, former := n.newRecoveryInput(statuses), n.archive.getVerdict()
	verdict := diskVerdict{URL: seal.URL, HeadID: seal.HeadID}
	input := verdictInput{seal.HeadID, n.store.getLastPosition(), recovery.IsAuthorized || recovery.IsCopy()}
	switch {
	case former.input == input && former.Objection == "":
		verdict.input = input
	case nominee == "":
		verdict.IsPending = isStarting
	case nominee == n.config.Name:
		// Config.Recover makes the comparison. The next nominee must wait for another.
		verdict.IsPending = true
	default:
		n.archive.verdict.Store(&diskVerdict{URL: seal.URL, HeadID: seal.HeadID, IsPending: true, Objection: former.Objection})
		if err := n.config.CheckDisk(n.ctx, recovery); err != nil {
			verdict.Objection = err.Error()
		}
		verdict.input = input
	}
	n.archive.verdict.Store(&verdict)
}

// checkConsent returns false without an error while a member has no verdict on the head of seal yet, unless the disk of the
// nominee or of a consenting member is at least as new, and names the same archive: a slow member must not delay the others.
func checkConsent(nominee string, seal *Seal, statuses []*nodeStatus) (hasConsent bool, err error) {
	hasConsent = true
	for _, status := range statuses {
		switch verdict := status.Verdict; {
		case status.Name == nominee:
		case verdict.Objection != "":
			return false, fmt.Errorf("%s refuses the recovery: %s", status.Name, verdict.Objection)
		case verdict.HeadID != "" && verdict.HeadID != seal.HeadID:
			return false, fmt.Errorf("%s reads the archive %s, whose head differs from that of %s: give all schedulers the same --archive, with the URL that 'chunksched status' showed last",
				status.Name, verdict.URL, seal.URL)
		case verdict.IsPending:
			hasConsent = hasConsent && slices.ContainsFunc(statuses, func(other *nodeStatus) bool {
				isSameHistory := other.HistoryID == status.HistoryID && other.ArchiveURL == status.ArchiveURL
				return (other.Name == nominee || !other.Verdict.IsPending) && isSameHistory && !other.Last.isBefore(status.Last)
			})
		}
	}
	return hasConsent, nil
}
