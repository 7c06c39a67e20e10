package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is why `origin gc` sends no DELETE before its record is archived: a recovery may name any other upload again.
func TestRecoveredClusterPublishesAnUnreferencedUploadAgain(t *testing.T) {
	t.Parallel()
	for name, publishAgain := range map[string]func(w workspace){
		"revert": func(w workspace) { w.runCommand("change revert 2 --wait") },
		"put":    func(w workspace) { w.uploadRows(100, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, shortRetention)
			firstURL := w.listChunks()[0].URL
			w.putRows(100, 1)
			waitUntil(t, "the first object is unreferenced", func() bool {
				return len(runJSONCommand[struct{ Objects []struct{} }](w, "origin gc --older-than 1s --dry-run").Objects) > 0
			})
			// Its acknowledgement shows that the archive has every earlier record.
			w.runCommand("dataset create other")
			w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
			w.waitForEpoch(1)
			publishAgain(w)
			require.Equal(t, firstURL, w.listChunks()[0].URL)
		})
	}
}
