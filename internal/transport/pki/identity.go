// Package pki holds the cluster's certificate authority, join tokens and node
// credentials, and builds every TLS configuration of cluster traffic.
//
// A node calls Obtain (a scheduler, Load), runs Credentials.RunRenewal, serves with
// ServerTLS behind Require, dials with ClientTLS, and passes the replicated
// revocations to SetRevoked. Peers are verified by CA, role and name, never by
// host name.
package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// Role is what a certificate's holder may do.
type Role string

// The roles.
const (
	RoleScheduler Role = "scheduler"
	RoleWorker    Role = "worker"
	RoleGateway   Role = "gateway"
	RoleOrigin    Role = "origin"
	RolePublisher Role = "publisher"
	RoleAdmin     Role = "admin"
)

var allRoles = []Role{RoleScheduler, RoleWorker, RoleGateway, RoleOrigin, RolePublisher, RoleAdmin}

// AllDatasets in Identity.Datasets grants every dataset.
const AllDatasets = "*"

const (
	maxDatasets = 64
	// datasetScheme is the scheme of the URI names that list a publisher's datasets.
	datasetScheme = "chunksched-dataset"
)

// ParseRole parses the name of a role.
func ParseRole(text string) (Role, error) {
	if !slices.Contains(allRoles, Role(text)) {
		return "", fmt.Errorf("unknown role %q: expected %s", text, formatRoles(allRoles))
	}
	return Role(text), nil
}

func formatRoles(roles []Role) string {
	names := make([]string, len(roles))
	for index, role := range roles {
		names[index] = string(role)
	}
	return strings.Join(names, " or ")
}

// Identity is what a certificate or a join token says about a node.
type Identity struct {
	Role Role
	Name string
	// Operator runs a worker. Other roles have none.
	Operator string
	// Datasets are those that a publisher may change. Other roles have none.
	Datasets []string
}

// String returns the role and the quoted name.
func (i Identity) String() string {
	if i.Name == "" && i.Operator != "" {
		return fmt.Sprintf("a %s of operator %q", i.Role, i.Operator)
	}
	return fmt.Sprintf("%s %q", i.Role, i.Name)
}

// CanPublish reports whether the identity may change the dataset.
func (i Identity) CanPublish(dataset string) bool {
	return i.Role == RoleAdmin ||
		i.Role == RolePublisher && (slices.Contains(i.Datasets, dataset) || slices.Contains(i.Datasets, AllDatasets))
}

// Validate checks every field, and that the role has the fields that it needs.
func (i Identity) Validate() error {
	if _, err := ParseRole(string(i.Role)); err != nil {
		return err
	}
	if err := nodeprotocol.ValidateName("node", i.Name); err != nil {
		return err
	}
	switch {
	case i.Role == RoleWorker && i.Operator == "":
		return fmt.Errorf("%s needs an operator", i)
	case i.Role != RoleWorker && i.Operator != "":
		return fmt.Errorf("%s cannot have the operator %q: only a worker has one", i, i.Operator)
	case i.Role == RolePublisher && (len(i.Datasets) == 0 || len(i.Datasets) > maxDatasets):
		return fmt.Errorf("%s has %d datasets: expected 1 to %d, or %q for all", i, len(i.Datasets), maxDatasets, AllDatasets)
	case i.Role != RolePublisher && len(i.Datasets) > 0:
		return fmt.Errorf("%s cannot have the datasets %q: only a publisher has them", i, i.Datasets)
	case i.Role == RoleWorker:
		return nodeprotocol.ValidateName("operator", i.Operator)
	}
	for _, dataset := range i.Datasets {
		if err := nodeprotocol.ValidateDatasetName(dataset); err != nil && dataset != AllDatasets {
			return err
		}
	}
	return nil
}

func (i Identity) equal(other Identity) bool {
	return i.Role == other.Role && i.Name == other.Name && i.Operator == other.Operator && slices.Equal(i.Datasets, other.Datasets)
}

// readIdentity decodes a certificate that the caller has verified.
func readIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := &certificate.Subject
	if certificate.IsCA || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, errors.New("the certificate names no chunksched role")
	}
	identity := Identity{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName}
	if len(subject.Organization) > 0 {
		identity.Operator = subject.Organization[0]
	}
	for _, uri := range certificate.URIs {
		if uri.Scheme == datasetScheme {
			identity.Datasets = append(identity.Datasets, uri.Opaque)
		}
	}
	return identity, identity.Validate()
}
