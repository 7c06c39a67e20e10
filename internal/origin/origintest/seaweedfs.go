// Package origintest starts a file origin or a real S3 server for tests.
package origintest

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/childprocess"
	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/origin"
)

const s3Identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
	"credentials": [{"accessKey": "access", "secretKey": "secret"}]}]}`

// StartSeaweedFS starts an S3 server on loopback, with the bucket "archive".
func StartSeaweedFS(t *testing.T) (origin.S3Config, *minio.Client) {
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CHUNKSCHED_REQUIRE_PROGRAMS") != "1" {
		t.Skip("SeaweedFS (weed) is not on PATH")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	identitiesPath, logPath := filepath.Join(directory, "s3.json"), filepath.Join(directory, "weed.log")
	require.NoError(t, os.WriteFile(identitiesPath, []byte(s3Identities), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=64MiB", "-master.raftHashicorp",
		"-master.electionTimeout=500ms", "-s3", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.config=" + identitiesPath,
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses := make([]string, len(flags))
	for index, flag := range flags {
		addresses[index] = portstest.ReserveAddress(t)
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, "-"+flag+"="+port)
		if service, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC {
			// SeaweedFS creates this socket whatever TMPDIR is.
			t.Cleanup(func() { os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + port + ".sock") })
		}
	}
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory}
	command.SysProcAttr = childprocess.NewAttributes()
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() { _ = command.Wait(); close(exited) }()
	t.Cleanup(func() {
		<-exited // The end of the test's context kills it.
		if output, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("SeaweedFS log:\n%s", output[max(len(output)-3000, 0):])
		}
	})

	client, err := minio.New(addresses[0], &minio.Options{Creds: credentials.NewStaticV4("access", "secret", ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for ready := false; !ready; {
		select {
		case <-exited:
			t.Fatal("SeaweedFS exited")
		case <-ctx.Done():
			t.Fatalf("SeaweedFS did not start: %v", err)
		case <-time.After(200 * time.Millisecond):
		}
		_ = client.MakeBucket(ctx, "archive", minio.MakeBucketOptions{}) // The upload shows whether it exists.
		_, err = client.PutObject(ctx, "archive", "ready", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		ready = err == nil
	}
	return origin.S3Config{Endpoint: "http://" + addresses[0], Region: "us-east-1", AccessKeyID: "access", SecretAccessKey: "secret", PartSize: 5 << 20}, client
}
