package dashboard_test

import (
	"image/color"
	"image/png"
	"os"
	"strings"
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

func TestBrowserShowsTheLoadOf2000WorkersAnd300Gateways(t *testing.T) {
	page, _ := pagetest.RenderPage(t, startDashboard(t, generateFleet(2000))+"load", "load")
	listCells := func(section string) (cells []string) {
		for _, cell := range page.FindAll(section)[0].FindAll("tr")[1].FindAll("td") {
			cells = append(cells, strings.TrimSpace(cell.GetText()))
		}
		return cells
	}
	assert.Equal(t, []string{"blocks", "77000:78000", "9,000", "1,000", "0", "36 MB/s", "3"}, listCells(".hot"))
	assert.Equal(t, []string{"op142-11", "eu-west", "210", "0", "8.4 MB/s", "13 MB/s", "67%"}, listCells(".busiest"))
	assert.Equal(t, []string{"op000-00", "eu", "10", "0", "400 kB/s", "13 MB/s", "saturated"}, listCells(".uplinks"))
	assert.Equal(t, []string{"edge-200", "us", "130", "4", "0.4 ms", "1,250 ms", "90%", "5.0 MB/s"}, listCells(".latency"))
	assert.Contains(t, page.GetText(), "39,000 queries/s, of which 4 fail")
	assert.Len(t, page.FindAll("tr"), 3*(1+15)+1+300)
}

func TestBrowserShowsSuppliedTextAsText(t *testing.T) {
	url := startDashboard(t, generateMarkupFleet())
	for _, path := range markupPaths {
		page, _ := pagetest.RenderPage(t, url+path, "markup")
		assertMarkupIsText(t, page)
	}
}
