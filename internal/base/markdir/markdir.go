// Package markdir locates memory-backed storage that outlives a process, but not the boot. Unlike a disk, that is never rolled back alone.
package markdir

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// GetDefault returns the unit's runtime directory under systemd, and otherwise one in shared memory.
func GetDefault() string {
	return filepath.Join(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/dev/shm"), fmt.Sprint("chunksched-", os.Geteuid()))
}

// Create accepts an existing directory only if no other user can write it.
func Create(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	if !info.IsDir() || owner != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s has owner %d and mode %s, expected a directory that only user %d can write", path, owner, info.Mode(), os.Geteuid())
	}
	return nil
}

// ReadBootID fails except on Linux.
func ReadBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}
