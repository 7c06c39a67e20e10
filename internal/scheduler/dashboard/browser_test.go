package dashboard_test

import (
	"image/color"
	"image/png"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard/pagetest"
)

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
	page, screenshot := pagetest.RenderPage(t, url, "overview")
	assert.Len(t, page.FindAll(".grid")[0].FindAll("rect"), 2000)
	// Each of the 14 suspect workers has a cell of at least 7 by 7 pixels, coloured by the style sheet.
	assert.Greater(t, countPixels(t, screenshot, color.RGBA{0xf5, 0x82, 0x1f, 0xff}), 14*7*7)

	page, _ = pagetest.RenderPage(t, url+"workers?order=applied", "workers")
	assert.Contains(t, page.GetText(), "500 of 2,000 matching workers")
	page, _ = pagetest.RenderPage(t, url+"chunk?dataset=blocks&key=77001", "chunk")
	assert.Len(t, page.FindAll(".replicas"), 2)
	page, _ = pagetest.RenderPage(t, url+"gateways", "gateways")
	assert.Len(t, page.FindAll("tr"), 1+300)
}

func TestBrowserShowsSuppliedTextAsText(t *testing.T) {
	url := startDashboard(t, generateMarkupFleet())
	for _, path := range markupPaths {
		page, _ := pagetest.RenderPage(t, url+path, "markup")
		assertMarkupIsText(t, page)
	}
}
