package worker

import (
	"testing"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestMain(m *testing.M) { testenv.RunTests(m) }
