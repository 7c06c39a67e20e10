package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
)

// The registry lets client commands find a running dev cluster. Each entry is a
// file that holds the path of a client configuration, and counts only while its
// dev process has it locked, so a killed process leaves nothing to mislead.

func getDevRegistryDirectory() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "chunksched", "dev"), err
}

// registerDevCluster adds an entry, and returns the function that removes it.
func registerDevCluster(configPath string) (unregister func(), err error) {
	directory, err := getDevRegistryDirectory()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, rand.Text()))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	unregister = func() {
		_ = os.Remove(lock.Path())
		_ = lock.Unlock()
	}
	if err := os.WriteFile(lock.Path(), []byte(configPath), 0o600); err != nil {
		unregister()
		return nil, err
	}
	return unregister, nil
}

// findDevCluster returns the client configuration of the only running dev cluster.
func findDevCluster() (string, error) {
	var configPaths []string
	if directory, err := getDevRegistryDirectory(); err == nil {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			configPath := readRegistryEntry(filepath.Join(directory, entry.Name()))
			if configPath != "" {
				configPaths = append(configPaths, configPath)
			}
		}
	}
	switch len(configPaths) {
	case 0:
		return "", errors.New("no cluster to connect to: pass --config FILE, set CHUNKSCHED_CONFIG, or start 'chunksched dev --dir DIR'")
	case 1:
		return configPaths[0], nil
	}
	return "", fmt.Errorf("%d dev clusters are running: set --config or CHUNKSCHED_CONFIG to one of %s", len(configPaths), strings.Join(configPaths, ", "))
}

// readRegistryEntry returns "" for an entry that is unfinished or abandoned, and
// removes an abandoned one.
func readRegistryEntry(path string) string {
	configPath, err := os.ReadFile(path)
	if err != nil || len(configPath) == 0 {
		return ""
	}
	lock := flock.New(path)
	defer lock.Close()
	isAbandoned, _ := lock.TryRLock()
	if isAbandoned {
		_ = os.Remove(path)
		return ""
	}
	return string(configPath)
}
