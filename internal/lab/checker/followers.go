package checker

import (
	"cmp"
	"fmt"
	"slices"
)

// Batch is one batch of a followed stream. The follower starts empty at the key From.
type Batch struct {
	Follower int    `json:"follower"`
	Dataset  string `json:"dataset"`
	From     int64  `json:"from"`
	NextKey  int64  `json:"next_key"`
	Snapshot uint64 `json:"snapshot"`
	// Voided has pairs of a start and an end.
	Voided [][2]int64 `json:"voided,omitempty"`
	// Reads describe all rows of the batch.
	Reads []BatchRead `json:"reads,omitempty"`
	// Mismatch describes rows that belong to no read, or a refusal of the stream.
	Mismatch string `json:"mismatch,omitempty"`
}

// BatchRead has the objects, as in Query, whose rows in [From, To) a batch has.
type BatchRead struct {
	From    int64   `json:"from"`
	To      int64   `json:"to"`
	Objects []int64 `json:"objects,omitempty"`
}

// mirrorPiece is the part of a follower's mirror that has the rows of at most one object.
type mirrorPiece struct {
	BatchRead
	// version, if not nil, is known to have those rows.
	version *versionState
}

// checkFollowers runs at the end, when every snapshot and acknowledgement is known.
func (c *Checker) checkFollowers() {
	mirrors := map[int][]mirrorPiece{}
	for _, event := range c.batches {
		batch := event.Batch
		mirror := c.applyBatch(mirrors[batch.Follower], batch)
		mirrors[batch.Follower] = mirror
		if detail := cmp.Or(batch.Mismatch, c.compareMirror(mirror, batch)); detail != "" {
			c.report(ruleWrongMirror, event.Time, "follower %d of %s, at snapshot %d below key %d: %s",
				batch.Follower, batch.Dataset, batch.Snapshot, batch.NextKey, detail)
		}
	}
}

func (c *Checker) applyBatch(mirror []mirrorPiece, batch *Batch) []mirrorPiece {
	for _, voided := range batch.Voided {
		var kept []mirrorPiece
		for _, piece := range mirror {
			below, above := piece, piece
			below.To, above.From = min(piece.To, voided[0]), max(piece.From, voided[1])
			for _, part := range []mirrorPiece{below, above} {
				if part.From < part.To {
					kept = append(kept, part)
				}
			}
		}
		mirror = kept
	}
	for _, read := range batch.Reads {
		for ; len(read.Objects) > 1 && c.objects[read.Objects[0]] != nil; read.Objects = read.Objects[1:] {
			end := c.objects[read.Objects[0]].End
			mirror, read.From = append(mirror, mirrorPiece{BatchRead: BatchRead{read.From, end, read.Objects[:1]}}), end
		}
		mirror = append(mirror, mirrorPiece{BatchRead: read})
	}
	if len(batch.Voided) > 0 {
		slices.SortStableFunc(mirror, func(a, b mirrorPiece) int { return cmp.Compare(a.From, b.From) })
	}
	return mirror
}

// compareMirror returns the first difference from the batch's snapshot, or "". A scenario's datasets have no gaps.
func (c *Checker) compareMirror(mirror []mirrorPiece, batch *Batch) string {
	if batch.Snapshot > c.getNewestNumber() {
		return "the schedulers have not published that snapshot"
	}
	next := batch.From
	for index := range mirror {
		piece := &mirror[index]
		if piece.From != next || piece.To <= next {
			return fmt.Sprintf("the keys [%d, %d) follow those below %d", piece.From, piece.To, next)
		}
		if next = piece.To; piece.version != nil && piece.version.isVisibleIn(batch.Snapshot) {
			continue
		}
		q := query{Query: Query{
			Served: Served{Snapshot: batch.Snapshot}, Dataset: batch.Dataset, From: piece.From, To: piece.To,
			Objects: piece.Objects,
		}}
		if _, detail := c.compareAnswer(q); detail != "" {
			return fmt.Sprintf("keys [%d, %d): %s", piece.From, piece.To, detail)
		}
		piece.version = c.findChunks(batch.Dataset, piece.From, piece.To, batch.Snapshot)[0]
	}
	if next != batch.NextKey {
		return fmt.Sprintf("the mirror ends at key %d", next)
	}
	return ""
}
