package pki

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A joining node does not know the cluster's heartbeat interval yet. Both the
// timeout of a call and the delay between rounds double up to their maximum.
const (
	minJoinTimeout = time.Second
	maxJoinTimeout = 30 * time.Second
	minJoinDelay   = 50 * time.Millisecond
	maxJoinDelay   = 2 * time.Second
)

// JoinConfig tells Obtain where to find a node's credentials.
type JoinConfig struct {
	// Role is the role that the credentials must have. Empty accepts any.
	Role Role
	// Token may be empty if Directory holds credentials.
	Token string
	// Name, or else DefaultName, follows "OPERATOR." in the name of a worker that joins with an invitation.
	Name, DefaultName string
	// Directory stores the credentials. Empty keeps them in memory only.
	Directory string
	// Schedulers, if not empty, replaces the token's or the directory's addresses.
	Schedulers []string
	// ClusterID is the one that the node has stored, if any. It gives the copy ID to a node of a copy from v0.5.0, whose token has none.
	ClusterID string
	// AcceptJoin, if set, can refuse a new certificate before it is stored.
	AcceptJoin func(*pb.JoinResponse) error
	// Logger may be nil, for slog.Default.
	Logger *slog.Logger
}

// Obtain returns the credentials in the directory, without any network call, or
// else joins with the token, retrying until a scheduler answers or ctx ends. It
// refuses, and does not alter, a directory of another cluster or node.
func Obtain(ctx context.Context, config JoinConfig) (*Credentials, error) {
	if config.Token == "" {
		return loadWithoutToken(config)
	}
	token, err := ParseToken(config.Token)
	if err != nil {
		return nil, err
	}
	if config.Role != "" && token.Identity.Role != config.Role {
		return nil, fmt.Errorf("the join token is for %s, expected the role %s", token.Identity, config.Role)
	}
	if err := config.chooseName(token); err != nil {
		return nil, err
	}
	if err := config.checkName(token.Identity); err != nil {
		return nil, err
	}
	addresses := token.Schedulers
	if len(config.Schedulers) > 0 {
		addresses = config.Schedulers
	}
	if err := validateAddresses(addresses); err != nil {
		return nil, err
	}
	token.CopyID = cmp.Or(token.CopyID, clusterid.GetCopyID(config.ClusterID))
	credentials, err := loadForToken(config.Directory, token)
	if errors.Is(err, errJoinRequired) {
		// Addresses that were learned before the certificate expired still apply.
		credentials, err = joinAndSave(ctx, config, token, openAddressList(config.Directory, token.Schedulers, config.Schedulers, token.CopyID))
	}
	if err != nil {
		return nil, err
	}
	credentials.joinToken = config.Token
	credentials.schedulers = openAddressList(config.Directory, token.Schedulers, nil, token.CopyID)
	return credentials, credentials.SetSchedulers(config.Schedulers, token.CopyID)
}

func loadWithoutToken(config JoinConfig) (*Credentials, error) {
	if config.Directory == "" {
		return nil, errors.New("a join token is required")
	}
	credentials, err := Load(config.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("a join token is required: %w", err)
	case err != nil:
		return nil, err
	case config.Role != "" && credentials.identity.Role != config.Role:
		return nil, fmt.Errorf("directory %s holds the credentials of %s, expected the role %s", config.Directory, credentials.identity, config.Role)
	case credentials.authority == nil && credentials.IsExpired():
		return nil, fmt.Errorf("a join token is required: the certificate in %s expired at %s", config.Directory, credentials.ExpiresAt().Format(time.RFC3339))
	}
	if err := config.checkName(credentials.identity); err != nil {
		return nil, err
	}
	return credentials, credentials.SetSchedulers(config.Schedulers, clusterid.GetCopyID(config.ClusterID))
}

var errJoinRequired = errors.New("no usable credentials are stored")

func loadForToken(directory string, token *Token) (*Credentials, error) {
	if directory == "" {
		return nil, errJoinRequired
	}
	if ca, err := readCA(directory); err == nil && sha256.Sum256(ca.Raw) != token.CAFingerprint {
		return nil, fmt.Errorf("directory %s %w than the join token: use a token of its cluster, or another directory", directory, ErrOtherCluster)
	}
	credentials, err := Load(directory)
	if err != nil {
		// Save writes NodeFile last, so without it the directory names no node.
		if _, statErr := os.Stat(filepath.Join(directory, NodeFile)); errors.Is(statErr, fs.ErrNotExist) {
			return nil, errJoinRequired
		}
		return nil, err
	}
	switch stored := credentials.identity; {
	case stored.Role != token.Identity.Role || stored.Name != token.Identity.Name:
		return nil, fmt.Errorf("directory %s holds the credentials of %s, but the join token is for %s", directory, stored, token.Identity)
	case !stored.equal(token.Identity) || credentials.IsExpired():
		return nil, errJoinRequired
	}
	return credentials, nil
}

func joinAndSave(ctx context.Context, config JoinConfig, token *Token, addresses *addresslist.List) (*Credentials, error) {
	key, certificateRequest, err := createCertificateRequest()
	if err != nil {
		return nil, err
	}
	response, err := callJoin(ctx, cmp.Or(config.Logger, slog.Default()), token, addresses, &pb.JoinRequest{Token: config.Token, Name: token.Identity.Name, CertificateRequest: certificateRequest})
	if err != nil {
		return nil, fmt.Errorf("join as %s: %w", token.Identity, err)
	}
	ca, caErr := x509.ParseCertificate(response.CaCertificate)
	leaf, leafErr := x509.ParseCertificate(response.Certificate)
	if caErr != nil || leafErr != nil || sha256.Sum256(ca.Raw) != token.CAFingerprint {
		return nil, fmt.Errorf("join as %s: the scheduler returned invalid certificates", token.Identity)
	}
	if config.AcceptJoin != nil {
		if err := config.AcceptJoin(response); err != nil {
			return nil, err
		}
	}
	credentials, err := newCredentials(ca, &tls.Certificate{Leaf: leaf, PrivateKey: key}, directoryMetadata{Schedulers: token.Schedulers, CopyID: token.CopyID}, config.Directory)
	if err != nil || config.Directory == "" {
		return credentials, err
	}
	return credentials, credentials.Save(config.Directory)
}

func callJoin(ctx context.Context, logger *slog.Logger, token *Token, addresses *addresslist.List, request *pb.JoinRequest) (*pb.JoinResponse, error) {
	timeout, delay := minJoinTimeout, minJoinDelay
	for round := 0; ; round++ {
		response, err := callSchedulers(ctx, newPinnedTLS(token.CAFingerprint), addresses, timeout, requestJoin, request)
		if err == nil || errors.As(err, new(refusedError)) {
			return response, err
		}
		if round%30 == 3 {
			logger.Warn("cannot join yet; retrying", "error", err)
		}
		if !ctxtime.Sleep(ctx, delay/2+mathrand.N(delay/2)) {
			return nil, fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = min(2*timeout, maxJoinTimeout)
		}
		delay = min(2*delay, maxJoinDelay)
	}
}

func requestJoin(client identityClient, ctx context.Context, request *pb.JoinRequest) (*pb.JoinResponse, error) { //nolint:revive // It has the signature of identityClient.Join.
	response, err := client.Join(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, checkIssuedCertificate(response.Certificate, time.Time{})
}

// newPinnedTLS accepts only a scheduler of the CA with the fingerprint, so the
// token is never sent to anyone else.
func newPinnedTLS(fingerprint [sha256.Size]byte) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			leaf, ca := state.PeerCertificates[0], state.PeerCertificates[len(state.PeerCertificates)-1]
			if sha256.Sum256(ca.Raw) != fingerprint {
				return fmt.Errorf("the server %w than the join token, or is not a scheduler", ErrOtherCluster)
			}
			if err := verifyServerChain(leaf, newPool(ca)); err != nil {
				return err
			}
			if identity, err := readIdentity(leaf); err != nil || identity.Role != RoleScheduler {
				return fmt.Errorf("the server is %s: %w", identity, errNotScheduler)
			}
			return nil
		},
	}
}

func createCertificateRequest() (*ecdsa.PrivateKey, []byte, error) {
	key, err := generateKey()
	if err != nil {
		return nil, nil, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	return key, request, err
}
