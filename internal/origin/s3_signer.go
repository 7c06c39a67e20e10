package origin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7/pkg/credentials"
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

func (s *s3Signer) getKeys() (aws.Credentials, error) {
	value, err := s.credentials.GetWithContext(nil)
	return aws.Credentials{AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken}, err
}

// RoundTrip replaces the signature of one of minio-go's requests.
func (s *s3Signer) RoundTrip(request *http.Request) (*http.Response, error) {
	keys, err := s.getKeys()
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
	keys, err := s.getKeys()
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
