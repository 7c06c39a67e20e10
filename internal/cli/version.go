package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is the newest version in CHANGELOG.md.
const releaseVersion = "v0.6.0"

func getVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return releaseVersion
	}
	return formatVersion(info.Settings)
}

// formatVersion appends the commit that the go command stamped, if any, as SemVer build metadata.
func formatVersion(settings []debug.BuildSetting) string {
	var commit, suffix string
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = fmt.Sprintf("+%.7s", setting.Value)
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".dirty"
		}
	}
	if commit == "" {
		return releaseVersion
	}
	return releaseVersion + commit + suffix
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  chunksched version --json",
		Args:    requireArguments(),
	}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return writeJSON(command.OutOrStdout(), map[string]string{"version": getVersion(), "go": runtime.Version(), "platform": platform})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "chunksched", getVersion(), runtime.Version(), platform)
		return err
	}
	return command
}
