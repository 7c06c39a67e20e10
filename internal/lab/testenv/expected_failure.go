package testenv

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// knownIssuesVariable makes the tests of known issues run, and fail, like any other.
const knownIssuesVariable = "CHUNKSCHED_KNOWN_ISSUES"

// ExpectFailure marks t as the test of a known issue, and must be its first statement. It runs
// the test in a child process, and skips t if that fails with output that matches
// messagePattern. If the child passes, or fails with other output, t fails.
func ExpectFailure(t *testing.T, messagePattern string) {
	t.Helper()
	if os.Getenv(knownIssuesVariable) != "" {
		return
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), executable, "-test.run", namePattern, "-test.timeout", "10m")
	child.Env = append(os.Environ(), knownIssuesVariable+"=1")
	output, err := child.CombinedOutput()
	switch {
	case err == nil:
		t.Fatal("the test passes: remove ExpectFailure, and the known issue from README.md")
	case !regexp.MustCompile(messagePattern).Match(output):
		t.Fatalf("the test failed without output that matches %q: %v\n%s", messagePattern, err, output)
	}
	t.Skipf("failed as expected; %s=1 shows the failure", knownIssuesVariable)
}
