// Package testenv isolates the tests that run clusters in real time from the machine's disk.
package testenv

import (
	"flag"
	"log"
	"os"
	"testing"
)

const memoryDirectory = "/dev/shm"

// RunTests runs m with TMPDIR in memory, unless the variable is set or memory is short.
// Benchmarks keep the disk, which is part of what they measure.
//
// Hundreds of nodes would otherwise share one disk with each other and with the linker, and
// each test would meet fsyncs of seconds besides the faults that it injects (journal/flaky-tests.md).
func RunTests(m *testing.M) {
	flag.Parse()
	hasBenchmarks := flag.Lookup("test.bench").Value.String() != ""
	if !hasBenchmarks && os.Getenv("TMPDIR") == "" && canHoldClusters(memoryDirectory) {
		if err := os.Setenv("TMPDIR", memoryDirectory); err != nil {
			log.Fatal(err)
		}
	}
	m.Run()
}
