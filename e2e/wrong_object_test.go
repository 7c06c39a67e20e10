package e2e

import (
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
)

func TestWrongObjectIsBypassedReportedAndRepaired(t *testing.T) {
	for name, repairFlags := range map[string]string{"without a key": "", "with the first put's key": "--idempotency-key edit"} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startDev("--workers", "2", "--gateways", "1", "--set", shortRetention+",prefer_origin=true")
			getObjectPath := func() string { return "cluster/data/origin/objects/events/" + path.Base(w.listChunks()[0].URL) }
			putContent := func(content, flags string) {
				w.writeFile("rows.jsonl", content)
				w.runCommand("chunk put events rows.jsonl --range 0:1000 --wait %s", flags)
			}
			w.runCommand("dataset create events --replicas 2")
			putContent(formattest.BuildRandomRows(0, 1000, 0), "")
			basePath, edited := getObjectPath(), formattest.BuildRandomRows(0, 10, 1)+formattest.BuildRandomRows(10, 1000, 0)
			putContent(edited, "--idempotency-key edit --based-on "+w.getBase())
			require.NoError(t, os.Remove(w.getPath(getObjectPath())))
			w.writeFile(getObjectPath(), strings.Repeat("x", len(edited)))

			worker := dev.listNodes("worker")[0]
			killNode(t, worker)
			require.NoError(t, os.RemoveAll(worker.DataDirectory))
			w.startProcess(worker.Command...)
			waitUntil(t, "the chunk is repaired from its peer, and the base has expired", func() bool {
				status := w.runCommand("status")
				return strings.Contains(status, "missing or wrong for 1 version") && strings.Contains(status, " 0 B retired") &&
					!strings.Contains(w.runCommand("chunk below-floor"), "events")
			})
			isBaseCollected := func() bool {
				objects := runJSONCommand[struct{ Objects []struct{ URL string } }](w, "origin gc --older-than 0s").Objects
				return slices.ContainsFunc(objects, func(object struct{ URL string }) bool { return path.Base(object.URL) == path.Base(basePath) })
			}
			require.False(t, isBaseCollected())

			putContent(requireResponse(t, "GET", listChunkURLs(t, dev.listNodes("gateway")[0])[0], "", 200), repairFlags)
			stored, err := os.ReadFile(w.getPath(getObjectPath()))
			require.NoError(t, err)
			require.True(t, edited == string(stored))
			assert.NotContains(t, w.runCommand("status"), "missing or wrong")
			assert.True(t, isBaseCollected())
		})
	}
}
