package router_test

import (
	"log"
	"slices"
	"testing"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

// exampleTB is the part of testing.TB that fakecluster uses. An example has no testing.T.
type exampleTB struct {
	testing.TB
	cleanups []func()
}

func (*exampleTB) Helper()                                {}
func (*exampleTB) Name() string                           { return "Example" }
func (*exampleTB) Errorf(format string, arguments ...any) { log.Panicf(format, arguments...) }
func (t *exampleTB) Cleanup(cleanup func())               { t.cleanups = append(t.cleanups, cleanup) }

func startExampleCluster() (token string, stop func()) {
	t := new(exampleTB)
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10, 20)
	return cluster.CreateToken(), func() {
		for _, cleanup := range slices.Backward(t.cleanups) {
			cleanup()
		}
	}
}
