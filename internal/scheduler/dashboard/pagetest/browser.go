package pagetest

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which to keep the browser's screenshots")

// RenderPage returns the document as Chromium built it, and the path of a screenshot.
func RenderPage(t *testing.T, url, name string) (Element, string) {
	browser, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CHUNKSCHED_REQUIRE_PROGRAMS") != "1" {
		t.Skip("chromium is not installed")
	}
	require.NoError(t, err)
	directory := *screenshotDirectory
	if directory == "" {
		directory = t.TempDir()
	}
	// Chromium's child processes can write to the profile after it exits, which would fail t.TempDir.
	profile, err := os.MkdirTemp("", "chromium-")
	require.NoError(t, err)
	defer os.RemoveAll(profile)
	screenshot := filepath.Join(directory, name+".png")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server", "--user-data-dir=" + profile,
		"--enable-logging=stderr", "--hide-scrollbars", "--disable-lcd-text", "--force-color-profile=srgb", "--window-size=1280,1125", "--screenshot=" + screenshot, "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var log bytes.Buffer
	command := exec.CommandContext(ctx, browser, append(arguments, url)...)
	command.Stderr, command.WaitDelay = &log, 10*time.Second
	document, err := command.Output()
	require.NoError(t, err, log.String())
	// A violation of the content security policy, or an invalid SVG attribute, is a console message.
	assert.NotContains(t, log.String(), ":CONSOLE")
	return ParsePage(t, string(document)), screenshot
}
