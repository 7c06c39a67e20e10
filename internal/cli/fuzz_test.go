package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func FuzzFlagValues(f *testing.F) {
	f.Add("-5: 010")
	f.Add("Grace-Window = 1m")
	f.Fuzz(func(t *testing.T, text string) {
		if keys, err := parseRange(text); err == nil {
			require.Less(t, keys.Start, keys.End)
			again, err := parseRange(formatRange(&pb.ChunkSpec{Start: keys.Start, End: keys.End}))
			require.NoError(t, err)
			require.Equal(t, []int64{keys.Start, keys.End}, []int64{again.Start, again.End})
		}
		if values, err := parseSettings([]string{text}); err == nil {
			require.Len(t, values, 1)
			require.NotContains(t, values, "")
		}
	})
}

func FuzzSettingsFile(f *testing.F) {
	f.Add("data_dir: d\npeers: {a: 'b:1'}\norigin: [x, y]\nset:\n  cycle: 1s\n")
	f.Add("listen: &a x\nData-Dir: *a\n---\n")
	path := filepath.Join(f.TempDir(), "settings.yaml")
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		flags := newSchedulerCommand().Flags()
		require.NoError(t, flags.Set("credentials", "from the command line"))
		_ = applySettingsFile(flags, path) // The precedence holds after an error too.
		require.Equal(t, "from the command line", flags.Lookup("credentials").Value.String())
	})
}
