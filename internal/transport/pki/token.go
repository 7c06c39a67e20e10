package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/redact"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A token is tokenPrefix, a JoinToken message, "." and a signature, the last two
// in unpadded base64url. The prefix is the format version.
const (
	tokenPrefix    = "chunksched1."
	maxTokenLength = 16 << 10
)

// Token is the content of a join token.
type Token struct {
	// Identity has no name in an invitation.
	Identity Identity
	// InvitationID is empty unless the token is an invitation.
	InvitationID string
	// Schedulers are host:port addresses.
	Schedulers []string
	// CopyID is empty unless the cluster is a copy with its source's CA.
	CopyID string
	// ExpiresAt is zero if the token is valid until its name is revoked.
	ExpiresAt     time.Time
	CAFingerprint [sha256.Size]byte

	digest    [sha256.Size]byte
	signature []byte
}

// CreateToken returns a one-line secret with which the identity can join, any
// number of times, for the lifetime, which starts at FetchClusterTime. A lifetime of zero
// has no expiry. If schedulers are given, they replace the authority's addresses.
func (a *Authority) CreateToken(identity Identity, lifetime time.Duration, schedulers ...string) (string, error) {
	if len(schedulers) == 0 {
		schedulers = a.schedulers
	}
	if err := validateTokenFields(identity, schedulers); err != nil {
		return "", err
	}
	message := &pb.JoinToken{
		Schedulers: schedulers,
		CopyId:     a.CopyID,
		Role:       string(identity.Role),
		Name:       identity.Name,
		Operator:   identity.Operator,
		Datasets:   identity.Datasets,
	}
	if lifetime < 0 {
		return "", fmt.Errorf("token lifetime %s is negative", lifetime)
	} else if lifetime > 0 {
		message.ExpiresAtUnixSeconds = a.FetchClusterTime(schedulers).Add(lifetime).Unix() + 1
	}
	return a.signToken(message)
}

func (a *Authority) signToken(message *pb.JoinToken) (string, error) {
	fingerprint := sha256.Sum256(a.certificate.Raw)
	message.CaFingerprint = fingerprint[:]
	payload, err := proto.Marshal(message)
	if err != nil {
		return "", err
	}
	signedText := tokenPrefix + base64.RawURLEncoding.EncodeToString(payload)
	digest := sha256.Sum256([]byte(signedText))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	if err != nil {
		return "", err
	}
	return signedText + "." + base64.RawURLEncoding.EncodeToString(signature), nil
}

// ParseToken decodes a token without verifying its signature. It ignores white
// space, which terminals and mail clients insert. Errors never quote the secret.
func ParseToken(text string) (*Token, error) {
	if len(text) > maxTokenLength {
		return nil, fmt.Errorf("invalid join token: %d bytes, above the limit of %d", len(text), maxTokenLength)
	}
	body, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("invalid join token: expected the output of `chunksched token create`, which starts with %q", tokenPrefix)
	}
	payloadText, signatureText, _ := strings.Cut(body, ".")
	payload, payloadErr := base64.RawURLEncoding.DecodeString(payloadText)
	signature, signatureErr := base64.RawURLEncoding.DecodeString(signatureText)
	var message pb.JoinToken
	if payloadErr != nil || signatureErr != nil || len(signature) == 0 ||
		proto.Unmarshal(payload, &message) != nil || len(message.CaFingerprint) != sha256.Size {
		return nil, errors.New("invalid join token: it is truncated or altered")
	}
	token := &Token{
		Identity:      Identity{Role: Role(message.Role), Name: message.Name, Operator: message.Operator, Datasets: message.Datasets},
		InvitationID:  message.InvitationId,
		Schedulers:    message.Schedulers,
		CopyID:        message.CopyId,
		CAFingerprint: [sha256.Size]byte(message.CaFingerprint),
		digest:        sha256.Sum256([]byte(tokenPrefix + payloadText)),
		signature:     signature,
	}
	if message.ExpiresAtUnixSeconds != 0 {
		token.ExpiresAt = time.Unix(message.ExpiresAtUnixSeconds, 0).UTC()
	}
	if err := token.validateFields(); err != nil {
		return nil, fmt.Errorf("invalid join token: %w", err)
	}
	return token, nil
}

// VerifyToken decodes a token and checks its signature and expiry.
func (a *Authority) VerifyToken(text string) (*Token, error) {
	return a.verifyTokenAt(text, time.Now())
}

func (a *Authority) verifyTokenAt(text string, now time.Time) (*Token, error) {
	token, err := ParseToken(text)
	switch {
	case err != nil:
		return nil, err
	case token.CAFingerprint != sha256.Sum256(a.certificate.Raw):
		return nil, fmt.Errorf("the join token of %s %w", token.Identity, ErrOtherCluster)
	case !ecdsa.VerifyASN1(&a.key.PublicKey, token.digest[:], token.signature):
		return nil, fmt.Errorf("the join token of %s has an invalid signature: it is truncated or altered", token.Identity)
	case !token.ExpiresAt.IsZero() && now.After(token.ExpiresAt):
		return nil, fmt.Errorf("the join token of %s expired at %s", token.Identity, token.ExpiresAt.Format(time.RFC3339))
	}
	return token, nil
}

func validateTokenFields(identity Identity, schedulers []string) error {
	if identity.Role == RoleScheduler {
		return errors.New("a scheduler cannot join with a token: use its credentials directory from `chunksched init`")
	}
	if err := identity.Validate(); err != nil {
		return err
	}
	return validateAddresses(schedulers)
}

func validateAddresses(schedulers []string) error {
	if len(schedulers) == 0 {
		return errors.New("no scheduler address is given")
	}
	for _, address := range schedulers {
		host, portText, _ := net.SplitHostPort(address)
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 || host == "" || strings.ContainsAny(host, "/?#@ \t\r\n") {
			return fmt.Errorf("invalid scheduler address %q: expected HOST:PORT", address)
		}
	}
	return nil
}

var tokenPattern = regexp.MustCompile(regexp.QuoteMeta(tokenPrefix) + `[\w-]{32}[\w.-]*`)

// RedactTokens replaces each join token in text, even a truncated one.
func RedactTokens(text string) string {
	return tokenPattern.ReplaceAllLiteralString(text, tokenPrefix+redact.Placeholder)
}
