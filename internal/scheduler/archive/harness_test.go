package archive_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// recordList is a catalog whose checkpoint is the list of its records.
type recordList []string

func (r recordList) Len() int                               { return len(r) }
func (r recordList) Encode(index int) ([]byte, error)       { return []byte(r[index]), nil }
func (r recordList) IsEqual(index int, encoded []byte) bool { return r[index] == string(encoded) }

func (r recordList) ContinuesGeneration(index int) bool { return strings.HasPrefix(r[index], "+") }

type listSource recordList

func (s listSource) Sequence() uint64 { return uint64(len(s)) }

func (s listSource) Encode(writer io.Writer) error {
	_, err := io.WriteString(writer, strings.Join(s, " "))
	return err
}

func generateRecords(count int) (records recordList) {
	for index := range count {
		records = append(records, fmt.Sprint("record-", index+1))
	}
	return records
}

func newState(records recordList, archivedSequence int) archive.State {
	return archive.State{ClusterID: "cluster", ArchivedSequence: uint64(archivedSequence), Records: records[archivedSequence:]}
}

// fixture is one empty store.
type fixture struct {
	*archive.Archive
	t           *testing.T
	store       origin.ArchiveStore
	credentials *pki.Credentials
}

func newFixture(t *testing.T, store origin.ArchiveStore, credentials *pki.Credentials) fixture {
	return fixture{archive.New(store, credentials), t, store, credentials}
}

func newDirectoryFixture(t *testing.T) fixture {
	return newFixture(t, origin.NewDirectoryStore(t.TempDir()), pkitest.New(t).Issue(pki.RoleScheduler, "s1"))
}

// runOnServers runs test on a file origin and on SeaweedFS.
func runOnServers(t *testing.T, test func(t *testing.T, createFixture func(*testing.T) fixture)) {
	t.Parallel()
	for _, name := range []string{"file origin", "SeaweedFS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := pkitest.New(t)
			credentials, schedulerAddress := cluster.ServeScheduler("s1", http.NewServeMux())
			config, baseURL := origin.SetConfig{Credentials: credentials}, "s3://archive/chunks"
			if name == "SeaweedFS" {
				config.S3, _ = origintest.StartSeaweedFS(t)
			} else {
				address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)})
				baseURL = "https://" + address
			}
			set, err := origin.NewSet(config)
			require.NoError(t, err)
			test(t, func(t *testing.T) fixture {
				store, err := set.OpenArchiveStore(baseURL, rand.Text())
				require.NoError(t, err)
				return newFixture(t, store, credentials)
			})
		})
	}
}

// writeRecords creates the archive with one segment for each record.
func (f fixture) writeRecords(records recordList) *archive.Writer {
	writer := f.NewWriter()
	require.NoError(f.t, writer.Adopt(f.t.Context(), newState(records[:1], 0), listSource(records[:1])))
	for count := 2; count <= len(records); count++ {
		require.NoError(f.t, writer.Append(f.t.Context(), newState(records[:count], count-1)))
	}
	return writer
}

// compactLog replaces all segments but the seals by a checkpoint.
func (f fixture) compactLog(writer *archive.Writer, records recordList, epoch uint64) {
	state := newState(records, len(records))
	state.Epoch = epoch
	require.NoError(f.t, writer.AddCheckpoint(f.t.Context(), func() archive.CheckpointSource { return listSource(records) }))
	require.NoError(f.t, writer.Append(f.t.Context(), state))
	require.NoError(f.t, writer.Collect(f.t.Context(), state.ArchivedSequence))
}

func (f fixture) readHead() *archive.Head {
	head, err := f.ReadHead(f.t.Context())
	require.NoError(f.t, err)
	return head
}

// loadRecords returns no records if the archive does not exist.
func (f fixture) loadRecords() recordList {
	contents, err := f.Load(f.t.Context())
	if errors.Is(err, archive.ErrNotFound) {
		return recordList{}
	}
	require.NoError(f.t, err)
	checkpoint, err := io.ReadAll(contents.Checkpoint)
	require.NoError(f.t, err)
	records := strings.Fields(string(checkpoint))
	for _, record := range contents.Records {
		records = append(records, string(record))
	}
	require.EqualValues(f.t, len(records), contents.Head.LastSequence)
	return records
}

func (f fixture) listKeys(directories ...string) (keys []string) {
	for _, directory := range directories {
		names, err := f.store.List(f.t.Context(), directory, "")
		require.NoError(f.t, err)
		for _, name := range names {
			keys = append(keys, directory+"/"+name)
		}
	}
	return keys
}

func getSegmentKey(number int) string { return fmt.Sprintf("log/%020d", number) }

// interceptRequests returns the same archive, whose requests go through intercept with their index.
func (f fixture) interceptRequests(intercept func(index int, request func() error) error) *archive.Archive {
	return archive.New(&interceptedStore{ArchiveStore: f.store, intercept: intercept}, f.credentials)
}

func (f fixture) countRequests(requestCount *atomic.Int64) *archive.Archive {
	return f.interceptRequests(func(_ int, request func() error) error { requestCount.Add(1); return request() })
}

type interceptedStore struct {
	origin.ArchiveStore
	intercept    func(index int, request func() error) error
	requestCount atomic.Int64
	// hasFailedRead means that a Read or List has returned errInjected.
	hasFailedRead atomic.Bool
}

func (s *interceptedStore) runRead(request func() error) error {
	err := s.runRequest(request)
	if errors.Is(err, errInjected) {
		s.hasFailedRead.Store(true)
	}
	return err
}

func (s *interceptedStore) runRequest(request func() error) error {
	return s.intercept(int(s.requestCount.Add(1)-1), request)
}

func (s *interceptedStore) Create(ctx context.Context, key string, content []byte) error {
	return s.runRequest(func() error { return s.ArchiveStore.Create(context.WithoutCancel(ctx), key, content) })
}

func (s *interceptedStore) Delete(ctx context.Context, key string) error {
	return s.runRequest(func() error { return s.ArchiveStore.Delete(context.WithoutCancel(ctx), key) })
}

func (s *interceptedStore) Read(ctx context.Context, key string) (content []byte, err error) {
	err = s.runRead(func() (err error) { content, err = s.ArchiveStore.Read(ctx, key); return err })
	return content, err
}

func (s *interceptedStore) List(ctx context.Context, directory, after string) (names []string, err error) {
	err = s.runRead(func() (err error) { names, err = s.ArchiveStore.List(ctx, directory, after); return err })
	return names, err
}
