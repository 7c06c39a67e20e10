// Package testenv marks the tests that have requirements of the machine, and those that are expected to fail.
package testenv

import (
	"fmt"
	"os"
	"testing"
)

// IsEveryTestRequired reports whether CHUNKSCHED_REQUIRE_PROGRAMS is 1, as in .ci/run.
func IsEveryTestRequired() bool { return os.Getenv("CHUNKSCHED_REQUIRE_PROGRAMS") == "1" }

// SkipUnlessRequired ends a test for which the machine lacks a program, a permission or cores.
// The test fails if IsEveryTestRequired, and is otherwise skipped.
func SkipUnlessRequired(t testing.TB, format string, arguments ...any) {
	t.Helper()
	reason := fmt.Sprintf(format, arguments...)
	if IsEveryTestRequired() {
		t.Fatal("CHUNKSCHED_REQUIRE_PROGRAMS=1, but", reason)
	}
	t.Skip(reason)
}
