package publisher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PutCommand publishes edits as a user does: it runs `chunk put --base` on files.
type PutCommand struct {
	Binary, ClientConfigPath string
	// Directory receives the old and the new file.
	Directory string
	Uploads   *httporigin.Uploads

	// mutex admits one command at a time, so that each upload is of a known object.
	mutex sync.Mutex
}

// run returns the acknowledged change, the start of the command, and the end of its
// last upload, which precedes its submission.
func (c *PutCommand) run(ctx context.Context, change *scenario.Change, object *chunkdata.Object, base uint64) (accepted *pb.Change, started, uploaded time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldPath, newPath := filepath.Join(c.Directory, "old.jsonl"), filepath.Join(c.Directory, "new.jsonl")
	var writers errgroup.Group
	writers.Go(func() error { return writeObject(oldPath, object.Base) })
	writers.Go(func() error { return writeObject(newPath, object) })
	sha256 := object.ComputeSHA256()
	if err := writers.Wait(); err != nil {
		return nil, started, uploaded, err
	}
	command := exec.CommandContext(ctx, c.Binary, "chunk", "put", change.Dataset, newPath, "--base", oldPath, "--based-on", strconv.FormatUint(base, 10),
		"--range", fmt.Sprintf("%d:%d", object.Start, object.End), "--idempotency-key", change.IdempotencyKey, "--config", c.ClientConfigPath, "--json")
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	started = time.Now()
	c.Uploads.Expect(object, sha256)
	output, err := command.Output()
	accepted = new(pb.Change)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(output, accepted)
	}
	if err != nil {
		err = fmt.Errorf("chunk put of change %s: %w: %s", change.IdempotencyKey, err, &diagnostics)
	}
	return accepted, started, c.Uploads.GetLastUploadTime(), err
}

// writeObject syncs the file, so that its writeback does not slow the timed command.
func writeObject(path string, object *chunkdata.Object) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, object.NewReader())
	return errors.Join(err, file.Sync(), file.Close())
}
