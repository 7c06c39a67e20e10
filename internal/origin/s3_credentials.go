package origin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// newS3Credentials selects the first source that is configured. All but fixed keys
// are retrieved again before they expire, and a file's keys at every use.
func newS3Credentials(config S3Config) (*credentials.Credentials, error) {
	// The request carries a token, so it takes no proxy.
	role := &credentials.IAM{Client: &http.Client{Timeout: controlTimeout, Transport: &http.Transport{DisableKeepAlives: true}}}
	switch {
	case config.UseInstanceRole:
		role.Endpoint = os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT")
		return credentials.New(role), nil
	case config.AccessKeyID != "" && config.SecretAccessKey != "":
		return credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, config.SessionToken), nil
	case config.AccessKeyID != "" || config.SecretAccessKey != "":
		return nil, errors.New("incomplete S3 credentials: set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		// Unlike the other endpoints, STS is a public service, which may need a proxy.
		role.Client.Transport, role.Region = nil, config.Region
		role.Endpoint = os.Getenv("AWS_ENDPOINT_URL_STS")
		return credentials.New(role), nil
	case cmp.Or(os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != "":
		return credentials.New(role), nil
	}
	profile := credentials.New(&profileProvider{})
	if _, err := profile.GetWithContext(&credentials.CredContext{Client: role.Client}); err != nil {
		return nil, fmt.Errorf("no S3 credentials (%w): set AWS_SHARED_CREDENTIALS_FILE, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"or --s3-instance-role, or name a public bucket by its https:// URL", err)
	}
	return profile, nil
}

// profileProvider refuses a profile without keys, as in a file that is being
// rewritten. Requests would otherwise be anonymous, and their refusal looks final.
type profileProvider struct{ credentials.FileAWSCredentials }

func (p *profileProvider) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	value, err := p.FileAWSCredentials.RetrieveWithCredContext(request)
	if err == nil && value.AccessKeyID == "" {
		err = errors.New("the AWS profile has no keys")
	}
	return value, err
}
