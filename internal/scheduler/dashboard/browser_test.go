package dashboard_test

import (
	"bytes"
	"context"
	"flag"
	"image/color"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var screenshotDirectory = flag.String("screenshots", "", "directory in which to keep the browser's screenshots")

// renderPage returns the document as Chromium built it, and the path of a screenshot.
func renderPage(t *testing.T, url, name string) (element, string) {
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
		"--enable-logging=stderr", "--hide-scrollbars", "--disable-lcd-text", "--force-color-profile=srgb", "--window-size=1440,830", "--screenshot=" + screenshot, "--dump-dom",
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
	return parsePage(t, string(document)), screenshot
}

func countPixels(t *testing.T, path string, expected color.RGBA) (count int) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	picture, err := png.Decode(file)
	require.NoError(t, err)
	for y := range picture.Bounds().Dy() {
		for x := range picture.Bounds().Dx() {
			if color.RGBAModel.Convert(picture.At(x, y)) == expected {
				count++
			}
		}
	}
	return count
}

func TestBrowserShowsEachOf2000Workers(t *testing.T) {
	url := startDashboard(t, generateFleet(2000))
	page, screenshot := renderPage(t, url, "overview")
	assert.Len(t, page.findAll(".grid")[0].findAll("rect"), 2000)
	// Each of the 14 suspect workers has a cell of at least 7 by 7 pixels, coloured by the style sheet.
	assert.Greater(t, countPixels(t, screenshot, color.RGBA{0xf5, 0x82, 0x1f, 0xff}), 14*7*7)

	page, _ = renderPage(t, url+"workers?order=applied", "workers")
	assert.Contains(t, page.getText(), "500 of 2,000 matching workers")
	page, _ = renderPage(t, url+"chunk?dataset=blocks&key=77001", "chunk")
	assert.Len(t, page.findAll(".replicas"), 2)
}

func TestBrowserShowsSuppliedTextAsText(t *testing.T) {
	url := startDashboard(t, generateMarkupFleet())
	for _, path := range markupPaths {
		page, _ := renderPage(t, url+path, "markup")
		assertMarkupIsText(t, page)
	}
}
