package pki

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
)

// Entries of the directory that Init writes, beside the CA's files and one
// credentials directory for each scheduler, named after it.
const (
	// AdminName is the administrator's node name and credentials directory.
	AdminName = "admin"
	// ClientFile is the administrator's client configuration, with the keys version,
	// schedulers and credentials (a directory, relative to the file).
	ClientFile = "client.yaml"
)

// SchedulerSpec describes one scheduler to Init.
type SchedulerSpec struct {
	Name string
	// Address is the host:port at which nodes and clients reach it.
	Address string
	// Hosts are further DNS names and IP addresses for its certificate.
	Hosts []string
}

// Init creates a cluster's CA and first credentials in a directory that is
// missing or empty. LoadAuthority succeeds on it only once it is complete.
func Init(directory string, schedulers []SchedulerSpec) (*Authority, error) {
	addresses, err := validateSchedulers(schedulers)
	if err != nil {
		return nil, err
	}
	directory, err = filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty: a new CA would replace the identity of an existing cluster", directory)
	}
	authority, err := NewAuthority(addresses)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	return authority, authority.writeCluster(directory, schedulers)
}

func validateSchedulers(schedulers []SchedulerSpec) ([]string, error) {
	var addresses []string
	// Names become directory names, and some file systems ignore letter case.
	usedNames := []string{AdminName, ClientFile, CAFile, authorityFile, metadataFile}
	for _, scheduler := range schedulers {
		if err := nodeprotocol.ValidateName("scheduler", scheduler.Name); err != nil {
			return nil, err
		}
		if slices.Contains(usedNames, strings.ToLower(scheduler.Name)) {
			return nil, fmt.Errorf("scheduler name %q is reserved or given twice", scheduler.Name)
		}
		if slices.Contains(addresses, scheduler.Address) {
			return nil, fmt.Errorf("scheduler address %q is given twice", scheduler.Address)
		}
		usedNames = append(usedNames, strings.ToLower(scheduler.Name))
		addresses = append(addresses, scheduler.Address)
	}
	return addresses, validateAddresses(addresses)
}

// writeCluster signs every certificate before it writes a file, so that an
// invalid host name leaves the directory empty. The CA key is written last.
func (a *Authority) writeCluster(directory string, schedulers []SchedulerSpec) error {
	admin, err := a.Issue(Identity{Role: RoleAdmin, Name: AdminName})
	if err != nil {
		return err
	}
	issued := []*Credentials{admin}
	for _, scheduler := range schedulers {
		host, _, _ := net.SplitHostPort(scheduler.Address)
		credentials, err := a.Issue(Identity{Role: RoleScheduler, Name: scheduler.Name}, append([]string{host}, scheduler.Hosts...)...)
		if err != nil {
			return err
		}
		issued = append(issued, credentials)
	}
	for _, credentials := range issued {
		if err := credentials.Save(filepath.Join(directory, credentials.identity.Name)); err != nil {
			return err
		}
	}
	if err := clientfile.Write(filepath.Join(directory, ClientFile), clientfile.File{Schedulers: a.schedulers, Credentials: AdminName}); err != nil {
		return err
	}
	if err := writeTrust(directory, a.certificate, a.schedulers, ""); err != nil {
		return err
	}
	return writeKeyPair(filepath.Join(directory, authorityFile), a.certificate, a.key)
}
