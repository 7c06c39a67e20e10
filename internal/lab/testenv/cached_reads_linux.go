package testenv

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// RequireCachedReads is SkipUnlessRequired if the temporary directory's file system lacks RWF_NOWAIT.
func RequireCachedReads(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT); errors.Is(err, unix.EOPNOTSUPP) {
		SkipUnlessRequired(t, "the file system of %s lacks RWF_NOWAIT", file.Name())
	}
}
