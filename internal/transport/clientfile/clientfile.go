// Package clientfile reads and writes client.yaml, which tells a client where a
// cluster is and which credentials to use.
package clientfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

const (
	formatVersion = 1
	maxFileBytes  = 1 << 20
)

// File is the content of a client.yaml. On disk, a path may be relative to the file.
type File struct {
	Version int `yaml:"version"`
	// Schedulers are host:port addresses. They default to those of the credentials.
	Schedulers []string `yaml:"schedulers,omitempty"`
	// CopyID is empty unless the cluster is a copy with its source's CA. Both can share Credentials.
	CopyID string `yaml:"copy_id,omitempty"`
	// Credentials is a directory for pki.Load. A client that only queries needs none.
	Credentials string `yaml:"credentials,omitempty"`
	// Gateways are base URLs.
	Gateways []string `yaml:"gateways,omitempty"`
	// GatewayCA is a PEM file that replaces the system's roots for https gateways.
	GatewayCA string `yaml:"gateway_ca,omitempty"`
}

// Read parses a file, refuses unknown keys, and resolves its paths.
func Read(path string) (File, error) {
	source, err := os.Open(path)
	if err != nil {
		return File{}, errors.Unwrap(err) // The caller names the path.
	}
	defer source.Close()
	if info, err := source.Stat(); err == nil && info.Size() > maxFileBytes {
		return File{}, fmt.Errorf("it is larger than the limit of %d bytes", maxFileBytes)
	}
	decoder := yaml.NewDecoder(io.LimitReader(source, maxFileBytes))
	decoder.KnownFields(true)
	file := File{Version: formatVersion}
	switch err := decoder.Decode(&file); {
	case errors.Is(err, io.EOF):
		return File{}, errors.New("it is empty")
	case err != nil:
		return File{}, err
	case file.Version != formatVersion:
		return File{}, fmt.Errorf("version is %d, expected %d", file.Version, formatVersion)
	case file.Credentials == "" && len(file.Schedulers) > 0:
		return File{}, errors.New("schedulers requires the key credentials")
	}
	for _, target := range []*string{&file.Credentials, &file.GatewayCA} {
		if *target != "" && !filepath.IsAbs(*target) {
			*target = filepath.Join(filepath.Dir(path), *target)
		}
	}
	return file, nil
}

// Write replaces the file at path atomically.
func Write(path string, file File) error {
	file.Version = formatVersion
	text, err := yaml.Marshal(file)
	if err != nil {
		return err
	}
	return fsync.WriteFile(path, text, 0o600)
}

// WriteCopyID replaces only the key copy_id of a file that Read accepts, and so keeps its comments and relative paths.
func WriteCopyID(path, copyID string) error {
	const key = "copy_id"
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil || len(document.Content) == 0 {
		return cmp.Or(err, errors.New("it is empty"))
	}
	mapping, entries := document.Content[0], []*yaml.Node{}
	for entry := range slices.Chunk(mapping.Content, 2) {
		if entry[0].Value != key {
			entries = append(entries, entry...)
		}
	}
	if copyID != "" {
		entries = append(entries, &yaml.Node{Kind: yaml.ScalarNode, Value: key})
		entries = append(entries, &yaml.Node{Kind: yaml.ScalarNode, Value: copyID})
	}
	mapping.Content = entries
	if text, err = yaml.Marshal(&document); err != nil {
		return err
	}
	return fsync.WriteFile(path, text, 0o600)
}
