package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// pythonClient installs and runs a copy of clients/python.
type pythonClient struct {
	workspace
	interpreter, repository string
}

func newPythonClient(t *testing.T) *pythonClient {
	c := &pythonClient{workspace: newWorkspace(t)}
	c.interpreter = findPython(t, "duckdb, fsspec, pip, polars, pyarrow, setuptools")
	var err error
	c.repository, err = filepath.Abs("..")
	require.NoError(t, err)
	// A build writes into its source directory.
	source := os.DirFS(filepath.Join(c.repository, "clients", "python"))
	require.NoError(t, os.CopyFS(c.getPath("source", "clients", "python"), source))
	modulePaths := []string{
		c.getPath("installed"),
		c.getPath("source", "clients", "python", "tests"),
		filepath.Join(c.repository, "internal", "chunk", "scan", "testdata"),
		filepath.Join(c.repository, "examples", "python"),
		filepath.Join(c.repository, "examples", "parquet"),
	}
	c.environment = []string{
		"PATH=" + os.Getenv("PATH"), "PYTHONPATH=" + strings.Join(modulePaths, string(os.PathListSeparator)),
		"PYTHONDONTWRITEBYTECODE=1", "TESTED_BINARY=" + binaryPath,
		"CHUNKSCHED_CONFIG=" + c.getPath("cluster", "client.yaml"),
	}
	return c
}

func (c *pythonClient) runProgram(argv ...string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*testTimeout)
	defer cancel()
	output, err := c.newCommand(ctx, argv...).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

// runPip needs no package index.
func (c *pythonClient) runPip(command string, arguments ...string) {
	argv := []string{c.interpreter, "-m", "pip", command, "--no-build-isolation", "--no-index", "--no-deps"}
	c.runProgram(append(argv, arguments...)...)
}

func (c *pythonClient) installFromWheel() {
	c.runPip("wheel", "--wheel-dir", "wheels", c.getPath("source", "clients", "python"))
	wheels, err := filepath.Glob(c.getPath("wheels", "chunksched-*-py3-none-any.whl"))
	require.NoError(c.t, err)
	require.Len(c.t, wheels, 1)
	c.runPip("install", "--target", "installed", wheels[0])
	assert.FileExists(c.t, c.getPath("installed", "chunksched", "py.typed"))
}

func (c *pythonClient) installFromGit() {
	for _, arguments := range []string{"init", "add .", "-c user.name=test -c user.email=test@localhost commit -m copy"} {
		c.runProgram(append([]string{"git", "-C", "source"}, strings.Fields(arguments)...)...)
	}
	c.runPip("install", "--target", "installed", "git+file://"+c.getPath("source")+"#subdirectory=clients/python")
}

// runTests takes a module of clients/python/tests.
func (c *pythonClient) runTests(module string) {
	c.startDev("--workers", "3", "--gateways", "2")
	assert.Regexp(c.t, `Ran [1-9]\d* tests? in \S+\s+OK\n$`, c.runProgram(c.interpreter, "-m", "unittest", module))
}

func TestPythonClientFromAWheelQueriesACluster(t *testing.T) {
	c := newPythonClient(t)
	c.installFromWheel()
	c.runTests("test_query")
}

func TestPythonClientFromGitIndexesAContract(t *testing.T) {
	c := newPythonClient(t)
	c.installFromGit()
	c.runTests("test_follow")
}

func TestColumnOfNullsIsNoSchemaChange(t *testing.T) {
	c := newPythonClient(t)
	c.installFromWheel()
	c.runTests("test_null_columns")
}

func TestColumnOfNullsRepeatsItsSequenceAfterCompaction(t *testing.T) {
	c := newPythonClient(t)
	testenv.ExpectFailure(t, `sequence 2 of writer "node" was used for change \d+, which has other contents`)
	c.installFromWheel()
	c.runTests("test_null_column_retry")
}
