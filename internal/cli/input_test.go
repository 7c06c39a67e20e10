package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// useConfigWithoutSchedulers lets a command run until its first call.
func useConfigWithoutSchedulers(t *testing.T) {
	isolateEnvironment(t)
	path := filepath.Join(t.TempDir(), "client.yaml")
	require.NoError(t, os.WriteFile(path, []byte("gateways: [http://127.0.0.1:0]\n"), 0o600))
	t.Setenv("CHUNKSCHED_CONFIG", path)
}

func TestTimeoutEndsTheReadOfStandardInput(t *testing.T) {
	useConfigWithoutSchedulers(t)
	for _, line := range []string{"chunk put events - --range 0:1 --timeout 10ms", "chunk import events - --timeout 10ms"} {
		reader, writer := io.Pipe()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		context.AfterFunc(ctx, func() { _ = writer.Close() })
		root := newRootCommand()
		root.SetIn(reader)
		root.SetArgs(strings.Fields(line))
		assert.ErrorContains(t, root.ExecuteContext(t.Context()), "timed out after 10ms: the input - has not ended")
		cancel()
	}
}

func TestFlagValuesWithoutEffectAreRefused(t *testing.T) {
	useConfigWithoutSchedulers(t)
	for line, expected := range map[string]string{
		"query events --config=":                           "--config is empty",
		"query events --gateway=":                          "--gateway is empty",
		"chunk import events - --replace 0:100 --replace=": "--replace is empty",
		"chunk import events - --expect= --expect 1":       "--expect is empty",
		"token create --role worker --operator=":           "--operator is empty",
		"token create --role worker --name=":               "--name is empty",
		"token create --role worker --dir=":                "--dir is empty",
		"gateway --cors-origin= --join= --tls-cert=":       "--tls-cert is empty",
		"worker --adopt=":                                  "--adopt is empty",
		"init --host=":                                     "--host is empty",
		"dataset set events --format auto":                 "cannot be unset",
	} {
		_, err := executeCommand(t, strings.Fields(line)...)
		assert.ErrorContains(t, err, expected)
	}
}

func TestIntegerFlagsAreDecimal(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"dataset", "create"})
	require.NoError(t, err)
	for text, expected := range map[string]uint32{"010": 10, "08": 8, "0": 0, "100": 100} {
		require.NoError(t, command.Flags().Set("replicas", text))
		actual, err := command.Flags().GetUint32("replicas")
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
}

func TestErrorsOmitSecrets(t *testing.T) {
	isolateEnvironment(t)
	token := "chunksched1." + strings.Repeat("secret", 10) + ".secret"
	for _, arguments := range [][]string{
		{"worker", token}, {"worker", "-join=" + token}, {"dataset", "list", "--config", token},
		{"worker", "--download-proxy", "http://user:secret@host"},
		{"worker", "--download-proxy", `user:/secret @"secret@host`},
		{"dataset", "list", "--config", "https://user:secret@host"},
	} {
		_, err := executeCommand(t, arguments...)
		require.Error(t, err)
		var output strings.Builder
		printError(&output, err)
		assert.Contains(t, output.String(), "xxxxx")
		assert.NotContains(t, output.String(), "secret")
	}
}

func TestGatewayAcceptsAnEmptyCORSOriginAndJoinToken(t *testing.T) {
	command := newGatewayCommand()
	assert.NoError(t, command.ParseFlags([]string{"--cors-origin=", "--join="}))
	assert.NoError(t, checkEmptyFlags(command.Flags()))
}
