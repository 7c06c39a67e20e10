package dashboard_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard/pagetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestBrowserPlotsThePhasesOfAChange(t *testing.T) {
	source := generateFleet(4)
	source.endedChanges[0].Timeline = []*pb.ChangePhase{{Name: "committed", Seconds: 0.2}, {Name: "downloaded", Seconds: 1.5}, {Name: "served", Seconds: 2}}
	url := startDashboard(t, source)
	link := fetchPage(t, url, http.StatusOK).FindAll("#history")[0].FindAll("td")[0].FindAll("a")[0].GetAttribute("href")
	page, _ := pagetest.RenderPage(t, url+link, "change")
	assert.Contains(t, page.FindAll("#phases")[0].GetText(), "committed 0.200 0.200 downloaded 1.300 1.500 served 0.500 2.000")
	bars := page.FindAll(".phase")
	require.Len(t, bars, 3)
	assert.Equal(t, []string{"10", "65"}, []string{bars[1].GetAttribute("x"), bars[1].GetAttribute("width")})
}

func TestChangePageExplainsMissingPhasesAndWrongIDs(t *testing.T) {
	url := startDashboard(t, generateFleet(4))
	assert.Contains(t, fetchPage(t, url+"change?id=90209", http.StatusOK).GetText(), "This leader has no phases")
	assert.Contains(t, fetchPage(t, url+"change?id=x", http.StatusBadRequest).GetText(), "expected a change ID")
	fetchPage(t, url+"change?id=1", http.StatusNotFound)
}
