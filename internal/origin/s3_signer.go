package origin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/singleflight"
)

const (
	// refreshTimeout is how long a signature waits for new keys while the last ones are valid.
	refreshTimeout = 20 * time.Millisecond
	// From expiryMargin before their expiry by the service's clock, keys are retrieved once in each forcedRefreshInterval.
	expiryMargin          = time.Minute
	forcedRefreshInterval = time.Second
)

// s3Signer signs with the S3 service's clock, which it learns from the Date of every
// response. S3 refuses a signature that is 15 minutes off, whereas a scheduler's clock
// may be a day off, and minio-go can sign only with the local clock.
type s3Signer struct {
	credentials *credentials.Credentials
	region      string
	transport   http.RoundTripper
	signer      *v4.Signer
	// lastDate is nil until the service has answered.
	lastDate atomic.Pointer[observedDate]
	// refresh shares one retrieval of the keys, whose last successful result is lastKeys.
	refresh  singleflight.Group
	lastKeys atomic.Pointer[aws.Credentials]
	// forcedAt belongs to refreshKeys.
	forcedAt time.Time
}

type observedDate struct {
	date time.Time
	// receivedAt is used only for its monotonic reading.
	receivedAt time.Time
}

func newS3Signer(source *credentials.Credentials, region string, transport http.RoundTripper) *s3Signer {
	// S3, unlike other AWS services, signs a path that is escaped only once.
	signer := v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableURIPathEscaping, options.DisableHeaderHoisting = true, true
	})
	return &s3Signer{credentials: source, region: region, transport: transport, signer: signer}
}

func (s *s3Signer) getServiceTime() time.Time {
	if observed := s.lastDate.Load(); observed != nil {
		return observed.date.Add(time.Since(observed.receivedAt))
	}
	return time.Now()
}

// getKeys returns when ctx ends, although minio-go's retrieval cannot be cancelled. That
// starts well before the keys expire, so they bridge an outage of the credential service.
func (s *s3Signer) getKeys(ctx context.Context) (aws.Credentials, error) {
	last := s.lastKeys.Load()
	if last == nil || !s.getServiceTime().Before(last.Expires) {
		return s.waitForKeys(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if keys, err := s.waitForKeys(ctx); err == nil {
		return keys, nil
	}
	return *last, nil
}

func (s *s3Signer) waitForKeys(ctx context.Context) (aws.Credentials, error) {
	select {
	case result := <-s.refresh.DoChan("", func() (any, error) { return nil, s.refreshKeys() }):
		if result.Err != nil {
			return aws.Credentials{}, result.Err
		}
		return *s.lastKeys.Load(), nil
	case <-ctx.Done():
		return aws.Credentials{}, fmt.Errorf("wait for S3 credentials: %w", context.Cause(ctx))
	}
}

func (s *s3Signer) refreshKeys() error {
	// minio-go's cache expires by the local clock, which may be slow.
	last := s.lastKeys.Load()
	if last != nil && !last.Expires.IsZero() && last.Expires.Sub(s.getServiceTime()) < expiryMargin && time.Since(s.forcedAt) >= forcedRefreshInterval {
		s.credentials.Expire()
		s.forcedAt = time.Now()
	}
	value, err := s.credentials.GetWithContext(nil)
	if err == nil {
		s.lastKeys.Store(&aws.Credentials{
			AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken, Expires: value.Expiration,
		})
	}
	return err
}

// RoundTrip replaces the signature of one of minio-go's requests.
func (s *s3Signer) RoundTrip(request *http.Request) (*http.Response, error) {
	keys, err := s.getKeys(request.Context())
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	payloadHash := request.Header.Get("X-Amz-Content-Sha256")
	if err := s.signer.SignHTTP(request.Context(), keys, request, payloadHash, "s3", s.region, s.getServiceTime()); err != nil {
		return nil, err
	}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		s.lastDate.Store(&observedDate{date, time.Now()})
	}
	return response, nil
}

// presignAgain replaces the signature of a URL that minio-go has presigned.
func (s *s3Signer) presignAgain(ctx context.Context, method string, target *url.URL, lifetime time.Duration, header http.Header) (string, error) {
	keys, err := s.getKeys(ctx)
	if err != nil {
		return "", err
	}
	query := target.Query()
	for name := range query {
		if strings.HasPrefix(name, "X-Amz-") {
			query.Del(name)
		}
	}
	query.Set("X-Amz-Expires", strconv.Itoa(int(lifetime.Seconds())))
	target.RawQuery = query.Encode()
	request := &http.Request{Method: method, URL: target, Header: header}
	presigned, _, err := s.signer.PresignHTTP(ctx, keys, request, "UNSIGNED-PAYLOAD", "s3", s.region, s.getServiceTime())
	return presigned, err
}
