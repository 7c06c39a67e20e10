package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

type alertRule struct {
	Alert, Expr string
	Annotations struct{ Runbook string }
}

func readFile(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func loadAlertRules(t *testing.T) []alertRule {
	var file struct{ Groups []struct{ Rules []alertRule } }
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, "../deploy/alerts.yml")), &file))
	require.Len(t, file.Groups, 1)
	require.NotEmpty(t, file.Groups[0].Rules)
	return file.Groups[0].Rules
}

func fetchText(t *testing.T, url string) (status int, body string) {
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func scrapeNode(t *testing.T, target node) string {
	status, body := fetchText(t, strings.TrimSuffix(target.MetricsURL, "/metrics")+"/metrics")
	require.Equal(t, http.StatusOK, status, target.Name)
	return body
}

func TestEachAlertHasARunbookAndARuleTest(t *testing.T) {
	runbooks, ruleTests := readFile(t, "../docs/operations.md"), readFile(t, "../deploy/alerts_test.yml")
	for _, rule := range loadAlertRules(t) {
		assert.Equal(t, "docs/operations.md#"+strings.ToLower(rule.Alert), rule.Annotations.Runbook)
		assert.True(t, strings.Contains(runbooks, "\n### "+rule.Alert+"\n"), "%s has no runbook", rule.Alert)
		assert.True(t, strings.Contains(ruleTests, `alertname="`+rule.Alert+`"`), "%s has no rule test", rule.Alert)
	}
}

func TestClusterExportsTheMetricsOfTheAlertRules(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "2", "--set", "heartbeat_interval=1s")
	// Two metrics exist only while they have a node to name.
	killNode(t, dev.getNode("gateway-2"))
	require.NoError(t, os.Remove(filepath.Join(dev.getNode("worker-1").DataDirectory, "chunks")))
	running := slices.DeleteFunc(slices.Clone(dev.Nodes), func(target node) bool { return target.Name == "gateway-2" })
	var exported string
	waitUntil(t, "a leader names both faulty nodes", func() bool {
		exported = ""
		for _, target := range running {
			metrics := scrapeNode(t, target)
			require.Contains(t, metrics, "\nchunksched_certificate_expiry_timestamp_seconds ", target.Name)
			exported += metrics
		}
		return strings.Contains(exported, "\nchunksched_faulty_worker{") && strings.Contains(exported, "\nchunksched_silent_gateway{")
	})
	problemCodes := readFile(t, "../docs/openapi.yaml")
	for _, rule := range loadAlertRules(t) {
		names := regexp.MustCompile(`chunksched_\w+`).FindAllString(rule.Expr, -1)
		require.NotEmpty(t, names, rule.Alert)
		for _, name := range names {
			assert.True(t, regexp.MustCompile(`(?m)^`+name+`[ {]`).MatchString(exported), "%s uses %s, which no node exports", rule.Alert, name)
		}
		if codes := regexp.MustCompile(`code=~"(.*?)"`).FindStringSubmatch(rule.Expr); codes != nil {
			for code := range strings.SplitSeq(codes[1], "|") {
				assert.True(t, regexp.MustCompile(`\b`+code+`\b`).MatchString(problemCodes), "%s uses the unknown code %s", rule.Alert, code)
			}
		}
	}
}

func TestEachRoleLogsJSON(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1")
	for _, role := range []string{"scheduler", "origin", "worker", "gateway"} {
		target := dev.listNodes(role)[0]
		killNode(t, target)
		restarted := w.startProcess(append(target.Command, "--log-format", "json")...)
		waitUntilNodeIsReady(t, target)
		log := []byte(readFile(t, restarted.outputPath))
		require.NotEmpty(t, log, role)
		for line := range bytes.Lines(log[:bytes.LastIndexByte(log, '\n')+1]) {
			var record struct{ Time, Level, Msg string }
			require.NoError(t, json.Unmarshal(line, &record), "%s logged %s", role, line)
			assert.NotContains(t, []string{record.Time, record.Level, record.Msg}, "", "%s logged %s", role, line)
		}
	}
}

func TestLeaderLogsFailedChangesAndSettings(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.runCommand("pause rebalance")
	w.writeFile("manifest.csv", "start,end,url,size,sha256\n0,1,"+dev.listNodes("origin")[0].URL+"/missing,10,"+strings.Repeat("a", 64)+"\n")
	_, _, err := w.tryCommand("chunk import events manifest.csv --force --wait")
	require.Error(t, err)
	for _, pattern := range []string{
		`msg="worker status changed" worker=worker-2 .* connected=true`,
		`msg="settings changed" .*pause_rebalance:true`,
		`level=WARN msg="change failed" change=1 dataset=events error=.*/missing: status 404`,
	} {
		waitUntil(t, "a scheduler logs "+pattern, func() bool {
			var logs string
			for _, scheduler := range dev.listNodes("scheduler") {
				logs += readFile(t, w.getPath("cluster", "logs", scheduler.Name+".log"))
			}
			return regexp.MustCompile(pattern).MatchString(logs)
		})
	}
}
