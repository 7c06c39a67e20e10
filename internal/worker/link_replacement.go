package worker

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// linkReviewHeartbeats is the interval between two questions about the objects of adopted files.
const linkReviewHeartbeats = 4

// replaceEndangeredLinks copies each adopted file whose object in the origin is wrong. Its
// chunk would otherwise be lost with the old system's files.
func (w *worker) replaceEndangeredLinks() {
	for ctxtime.Sleep(w.ctx, linkReviewHeartbeats*w.settings.Load().HeartbeatInterval) {
		versions, err := w.store.ListLinkedVersions()
		if err == nil && len(versions) == 0 && w.adopter == nil {
			return
		}
		for ids := range slices.Chunk(versions, nodeprotocol.MaxReportEntries) {
			// The next round repeats a failed call.
			response, _ := w.schedulers.FindWrongObjects(w.ctx, ids)
			for _, version := range response.GetWrongObjects() {
				if err := w.store.ReplaceLink(w.ctx, version); err != nil && w.ctx.Err() == nil {
					w.logger.Warn("cannot copy an adopted file whose object in the origin is wrong; keep that file", "version", version, "error", err)
				}
			}
		}
	}
}
