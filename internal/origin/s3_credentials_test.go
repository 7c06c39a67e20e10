package origin_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// isolateCredentials hides every source of the machine, and returns the path of the shared credentials file.
func isolateCredentials(t *testing.T) string {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	directory := t.TempDir()
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(directory, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(directory, "credentials"))
	return filepath.Join(directory, "credentials")
}

func newKeylessSet(t *testing.T, useInstanceRole bool) *origin.Set {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(server.Close)
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: server.URL, UseInstanceRole: useInstanceRole}})
	require.NoError(t, err)
	return set
}

func getSigningToken(t *testing.T, set *origin.Set) string {
	resolved, err := set.ResolveURL(t.Context(), "s3://archive/object")
	require.NoError(t, err)
	parsed, err := url.Parse(resolved)
	require.NoError(t, err)
	return parsed.Query().Get("X-Amz-Security-Token")
}

func TestRotatedCredentialsFileNeedsNoRestart(t *testing.T) {
	path := isolateCredentials(t)
	writeProfile := func(keys string) { require.NoError(t, os.WriteFile(path, []byte("[default]\n"+keys), 0o600)) }
	const keys = "aws_access_key_id = id\naws_secret_access_key = secret\naws_session_token = "
	writeProfile(keys + "first")
	set := newKeylessSet(t, false)
	assert.Equal(t, "first", getSigningToken(t, set))

	writeProfile("")
	_, err := set.CreateUpload(t.Context(), &pb.CreateUploadRequest{Dataset: "blocks", Sha256: getDigest(nil)}, keepContentURL)
	assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "a file that is being rewritten is a transient failure: %v", err)
	writeProfile(keys + "second")
	assert.Equal(t, "second", getSigningToken(t, set))
}

func TestExpiredRoleCredentialsAreRefreshed(t *testing.T) {
	for _, variable := range []string{"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_ENDPOINT_URL_STS"} {
		t.Run(variable, func(t *testing.T) {
			tokenPath := isolateCredentials(t) + ".token"
			var issuedCount atomic.Int32
			service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut || strings.HasSuffix(request.URL.Path, "security-credentials/") {
					_, _ = io.WriteString(writer, "role")
					return
				}
				format := `{"Code": "Success", "AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "token-%d", "Expiration": "%s"}`
				if request.Method == http.MethodPost {
					format = `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
						<AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>token-%d</SessionToken><Expiration>%s</Expiration>
						</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`
				}
				// The first credentials have expired by their second use, and the next last an hour.
				count := issuedCount.Add(1)
				fmt.Fprintf(writer, format, count, time.Now().Add(time.Duration(count-1)*time.Hour).Format(time.RFC3339))
			}))
			t.Cleanup(service.Close)
			t.Setenv(variable, service.URL)
			if variable == "AWS_ENDPOINT_URL_STS" {
				require.NoError(t, os.WriteFile(tokenPath, []byte("identity"), 0o600))
				t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenPath)
			}
			set := newKeylessSet(t, variable == "AWS_EC2_METADATA_SERVICE_ENDPOINT")
			for _, expected := range []string{"token-1", "token-2", "token-2"} {
				assert.Equal(t, expected, getSigningToken(t, set))
			}
		})
	}
}

func TestInstanceMetadataServiceNeedsItsFlag(t *testing.T) {
	isolateCredentials(t)
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the metadata service was contacted") }))
	t.Cleanup(service.Close)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", service.URL)
	_, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: service.URL}})
	assert.ErrorContains(t, err, "no S3 credentials")
}

// newSetWithStallingCredentials returns a set whose credential service answers only the first request.
func newSetWithStallingCredentials(t *testing.T, s3Clock time.Time) *origin.Set {
	isolateCredentials(t)
	var requestCount atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path != "/credentials":
			writer.Header().Set("Date", s3Clock.UTC().Format(http.TimeFormat))
			writer.WriteHeader(http.StatusNoContent)
		case requestCount.Add(1) == 1:
			fmt.Fprintf(writer, `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": "first", "Expiration": "%s"}`, time.Now().Format(time.RFC3339))
		default:
			<-t.Context().Done()
		}
	}))
	t.Cleanup(service.Close)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service.URL+"/credentials")
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: origin.S3Config{Endpoint: service.URL}})
	require.NoError(t, err)
	require.NoError(t, set.DeleteObject(t.Context(), "s3://archive/object"))
	// The refresh reads the environment, so it must begin before that is restored.
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return requestCount.Load() > 1 }, waitTimeout, time.Millisecond)
	})
	return set
}

func TestSilentCredentialServiceDoesNotOutlastTheContext(t *testing.T) {
	set := newSetWithStallingCredentials(t, time.Now().Add(time.Hour))
	ctx, cancel := context.WithTimeoutCause(t.Context(), 50*time.Millisecond, errors.New("the caller's timeout"))
	defer cancel()
	_, err := set.ResolveURL(ctx, "s3://archive/object")
	assert.ErrorContains(t, err, "the caller's timeout")
}

func TestValidKeysBridgeAnOutageOfTheCredentialService(t *testing.T) {
	assert.Equal(t, "first", getSigningToken(t, newSetWithStallingCredentials(t, time.Now().Add(-time.Hour))))
}
