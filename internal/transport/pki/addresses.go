package pki

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

// addressFile holds an addresslist.Record. It exists once something has been learned.
const addressFile = "schedulers.json"

// Schedulers returns the host:port addresses at which the schedulers are expected.
func (c *Credentials) Schedulers() []string { return c.schedulers.GetCurrent() }

// SchedulerList returns the addresses to dial. What it learns is stored with the credentials.
func (c *Credentials) SchedulerList() *addresslist.List { return c.schedulers }

// SetSchedulers overrides the scheduler addresses and the copy ID, in memory only, unless
// the argument is empty. Call it once, before the credentials are in use.
func (c *Credentials) SetSchedulers(addresses []string, copyID string) error {
	if len(addresses) > 0 {
		if err := validateAddresses(addresses); err != nil {
			return err
		}
	}
	if err := clusterid.ValidateCopyID(copyID); err != nil {
		return err
	}
	c.schedulers = openAddressList(
		c.directory,
		c.schedulers.GetConfigured(),
		addresses,
		cmp.Or(copyID, c.schedulers.GetCopyID()),
	)
	return nil
}

// openAddressList uses defaultAddresses if namedAddresses is empty. It ignores a missing or damaged
// addressFile: the configured addresses may still work, and the next announcement replaces the file.
func openAddressList(directory string, defaultAddresses, namedAddresses []string, copyID string) *addresslist.List {
	config := addresslist.Config{Addresses: defaultAddresses, CopyID: copyID, IsDefault: true}
	if len(namedAddresses) > 0 {
		config = addresslist.Config{
			Addresses:  namedAddresses,
			CopyID:     copyID,
			IsOverride: !addresslist.AreEqual(namedAddresses, defaultAddresses),
		}
	}
	if directory != "" {
		path := filepath.Join(directory, addressFile)
		if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &config.Stored) != nil {
			config.Stored = addresslist.Record{}
		} else if validateAddresses(config.Stored.Learned) != nil {
			config.Stored.Learned = nil
		}
		config.Save = func(record addresslist.Record) error {
			content, err := json.Marshal(record)
			if err != nil {
				return err
			}
			return writeFile(path, append(content, '\n'))
		}
	}
	return addresslist.New(config)
}
