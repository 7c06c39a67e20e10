package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type writerChange struct {
	ID             uint64
	State, Writer  string
	WriterSequence int `json:"writer_sequence"`
}

type listedWriter struct {
	Name         string
	NextSequence int  `json:"next_sequence"`
	NextKey      *int `json:"next_key"`
	FinalizedKey *int `json:"finalized_key"`
}

func (w workspace) listWriters() []listedWriter {
	return runJSONCommand[struct{ Writers []listedWriter }](w, "dataset writers events").Writers
}

func TestWriterAppendsAndReorganizesFromTheCommandLine(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3")
	w.runCommand("dataset create events")
	const put = "chunk put events %s.jsonl --range %s --writer node --sequence %d "
	// The third is too large to travel with its call.
	const end = 60_000
	w.writeFile("a.jsonl", buildRows(0, 10, 1))
	w.writeFile("b.jsonl", buildRows(10, 20, 1))
	w.writeFile("c.jsonl", buildRows(20, end, 1))
	w.writeFile("fork.jsonl", buildRows(10, 12, 2))

	w.runCommand("pause downloads")
	first := runJSONCommand[writerChange](w, put, "a", "0:10", 1)
	require.Equal(t, writerChange{first.ID, "pending", "node", 1}, first)
	w.runCommand(put+"--finalized-key 10", "b", "10:20", 2)
	superseded := runJSONCommand[writerChange](w, put, "c", "20:60000", 3)
	require.Contains(t, w.runConflictingCommand(put+"--reorganize", "a", "0:10", 4), "below the finalized key 10")
	w.runCommand(put+"--reorganize", "fork", "10:12", 4)
	require.Equal(t, "cancelled", runJSONCommand[writerChange](w, "change status %d", superseded.ID).State)
	require.Equal(t, []listedWriter{{"node", 5, new(12), new(10)}}, w.listWriters())
	w.runCommand("resume downloads")
	w.runCommand(put+"--reorganize --wait", "fork", "10:12", 4)
	require.Equal(t, buildRows(0, 10, 1)+buildRows(10, 12, 2), w.runCommand("query events --from 0 --to 12"))

	require.Equal(t, first.ID, runJSONCommand[writerChange](w, put, "a", "0:10", 1).ID)
	require.Contains(t, w.runConflictingCommand(put, "b", "10:20", 1), "its next sequence is 5")
	require.Contains(t, w.runConflictingCommand(put, "c", "20:60000", 2), "its next sequence is 5")
	require.Contains(t, w.runConflictingCommand("chunk put events b.jsonl --range 10:20 --writer other --sequence 1 --reorganize"),
		"keys 10:12")
	w.writeFile("large.jsonl", buildRows(10, end, 3))
	w.runCommand(put+"--reorganize --wait", "large", "10:60000", 5)
	w.runCommand(put+"--reorganize --wait", "fork", "10:12", 6)
	require.Len(t, w.listChunks(), 2, "the guard against shrinking does not apply above the finalized key")

	require.Contains(t, w.runFailingCommand("dataset set events --finalized-key 13"), "is above 12")
	require.Contains(t, w.runCommand("dataset set events --finalized-key 0"), "finalized key 0")
	w.runCommand(put+"--reorganize --wait", "a", "0:10", 7)
	require.Len(t, w.listChunks(), 1)
	w.runCommand("dataset delete events --wait")
	w.runCommand("dataset create events")
	require.Equal(t, []listedWriter{{"node", 8, nil, nil}}, w.listWriters())
	require.Contains(t, w.runFailingCommand("chunk put events a.jsonl --range 0:10 --reorganize"), "needs --writer")
}
