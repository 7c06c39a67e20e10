package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// The files of a credentials directory.
const (
	// CAFile holds the CA certificate.
	CAFile = "ca.pem"
	// NodeFile holds the node's certificate and key: one file, so that a renewal
	// replaces both atomically. It is written last.
	NodeFile = "node.pem"
	// authorityFile holds the CA certificate and its key.
	authorityFile = "ca-key.pem"
	metadataFile  = "metadata.json"
	// revokedFile holds the revoked names that a file origin knows, one on each line.
	revokedFile = "revoked.txt"

	directoryVersion = 1
)

type directoryMetadata struct {
	Version    int      `json:"version"`
	Schedulers []string `json:"schedulers"`
	// CopyID is that of the token with which a node has joined. A client has its own in client.yaml.
	CopyID string `json:"copy_id,omitempty"`
}

// Load reads a credentials directory. Renewals are stored there. The error
// matches fs.ErrNotExist if a file is missing.
func Load(directory string) (*Credentials, error) {
	credentials, err := readCredentials(directory)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

func readCredentials(directory string) (*Credentials, error) {
	keyPair, err := readKeyPair(filepath.Join(directory, NodeFile))
	if err != nil {
		return nil, err
	}
	ca, err := readCA(directory)
	if err != nil {
		return nil, err
	}
	metadata, err := readMetadata(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := newCredentials(ca, keyPair, metadata, directory)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(filepath.Join(directory, NodeFile)); err == nil {
		// The sum keeps the monotonic reading, so that a later step of the clock has no effect.
		credentials.receivedAt.Store(new(time.Now().Add(min(time.Until(info.ModTime()), 0))))
	}
	if credentials.identity.Role == RoleScheduler {
		if credentials.authority, err = readAuthority(directory); err != nil {
			return nil, err
		}
		if !credentials.authority.certificate.Equal(ca) {
			return nil, fmt.Errorf("%s %w", authorityFile, ErrOtherCluster)
		}
	}
	return credentials, nil
}

// LoadAuthority reads the CA from the directory that Init wrote, or from a
// scheduler's credentials directory.
func LoadAuthority(directory string) (*Authority, error) {
	authority, err := readAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("load the CA from %s, expected a directory written by `chunksched init`: %w", directory, err)
	}
	return authority, nil
}

func readAuthority(directory string) (*Authority, error) {
	keyPair, err := readKeyPair(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	key, isECDSA := keyPair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA || !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("%s does not hold an ECDSA CA", authorityFile)
	}
	metadata, err := readMetadata(directory)
	return &Authority{certificate: keyPair.Leaf, key: key, schedulers: metadata.Schedulers}, err
}

func readKeyPair(path string) (*tls.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return &keyPair, nil
}

func readCA(directory string) (*x509.Certificate, error) {
	content, err := os.ReadFile(filepath.Join(directory, CAFile))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", CAFile)
	}
	return x509.ParseCertificate(block.Bytes)
}

func readMetadata(directory string) (metadata directoryMetadata, err error) {
	content, err := os.ReadFile(filepath.Join(directory, metadataFile))
	if err != nil {
		return metadata, err
	}
	if err := json.Unmarshal(content, &metadata); err != nil {
		return metadata, fmt.Errorf("%s: %w", metadataFile, err)
	}
	if metadata.Version != directoryVersion {
		return metadata, fmt.Errorf("%s has format version %d, expected %d", metadataFile, metadata.Version, directoryVersion)
	}
	return metadata, nil
}

// Save writes the credentials to a directory, creating it if necessary, for Load.
func (c *Credentials) Save(directory string) error {
	if err := writeTrust(directory, c.ca, c.schedulers.GetConfigured(), c.schedulers.GetCopyID()); err != nil {
		return err
	}
	if c.authority != nil {
		if err := writeKeyPair(filepath.Join(directory, authorityFile), c.ca, c.authority.key); err != nil {
			return err
		}
	}
	keyPair := c.certificate.Load()
	return writeKeyPair(filepath.Join(directory, NodeFile), keyPair.Leaf, keyPair.PrivateKey)
}

func writeTrust(directory string, ca *x509.Certificate, schedulers []string, copyID string) error {
	metadata, err := json.Marshal(directoryMetadata{Version: directoryVersion, Schedulers: schedulers, CopyID: copyID})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := writeFile(filepath.Join(directory, CAFile), encodeCertificate(ca)); err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, metadataFile), append(metadata, '\n'))
}

func writeKeyPair(path string, certificate *x509.Certificate, key any) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writeFile(path, append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...))
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

// writeFile replaces a file atomically and durably, readable by its owner only.
func writeFile(path string, content []byte) error {
	if err := fsync.WriteFile(path, content, 0o600); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
