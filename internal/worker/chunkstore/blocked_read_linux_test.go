package chunkstore

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/base/pagecache"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// blockThreadReads makes this thread's positioned reads block, whatever their flags, until
// listener is closed. It becomes readable once one is blocked.
func blockThreadReads() (listener *os.File, err error) {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: jumpIfEqual, K: unix.SYS_PREAD64, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_PREADV2, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, errno
	}
	return os.NewFile(descriptor, "seccomp"), nil
}

func TestBlockedReadDoesNotStallTheProcess(t *testing.T) {
	assert.ErrorIs(t, collectGarbageDuringRead(t, func(store *Store) error {
		_, err := readCopy(store, 1)
		return err
	}), syscall.ENOSYS)
}

// A read of cached bytes that made no system call could block in a page fault, unknown to the runtime.
func TestBlockedCachedReadDoesNotStallTheProcess(t *testing.T) {
	assert.ErrorIs(t, collectGarbageDuringRead(t, func(store *Store) error {
		pin, err := store.Pin(1)
		if err != nil {
			return err
		}
		defer pin.Release()
		cached, err := store.PinCached(1)
		if err != nil {
			return err
		}
		defer cached.Release()
		_, err = cached.ReadAt(make([]byte, 1), 0)
		return err
	}), pagecache.ErrNotCached)
}

// collectGarbageDuringRead blocks the first positioned read of version 1, and returns the error of read.
func collectGarbageDuringRead(t *testing.T, read func(*Store) error) error {
	store := openStore(t, t.TempDir())
	putCopy(t, store, 1, generateRows(100))
	var listener *os.File
	results := make(chan error, 2)
	go func() {
		// The thread ends with this goroutine.
		runtime.LockOSThread()
		var err error
		listener, err = blockThreadReads()
		results <- err
		results <- read(store)
	}()
	if err := <-results; err != nil {
		testenv.SkipUnlessRequired(t, "seccomp is unavailable: %v", err)
	}
	// Another process holds the listener, so that even a stalled test ends.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	holder := exec.CommandContext(ctx, "sleep", "20")
	holder.Stdin = listener
	require.NoError(t, holder.Start())
	for readyCount := 0; readyCount <= 0; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}, -1)
	}
	require.Empty(t, results, "the read has made no system call")
	require.NoError(t, listener.Close())

	runtime.GC()
	cancel()
	assert.ErrorContains(t, holder.Wait(), "killed", "the garbage collector has waited for the read")
	return <-results
}
