// Package objectcheck makes a scheduler's reads of the origin. It checks the size, contents and schema
// of objects, with the help of the other schedulers, and moves leadership away from one that the origin refuses.
package objectcheck

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/archive"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Checker implements schedulercore.Output.CheckObject, and HashObject, HashRange, CountRows and ProbeOrigin of PeerService.
type Checker struct {
	process           *process.Process
	driver            *driver.Driver
	peers             *peers.Client
	origins           *origin.Set
	originClient      *origin.Client
	archiveLocator    *archive.Locator
	openCopy          CopyOpener
	schemas           *schemaCache
	largeSchemaChecks *semaphore.Weighted
	backgroundReads   *rate.Limiter
	rowCounts         *rowCountTable
	copyCounts        *semaphore.Weighted
	// objectVerifications has maxObjectVerifications slots.
	objectVerifications *semaphore.Weighted
	// hosts has a *hostState for each host of the configured origins.
	hosts sync.Map
	// isProbingOrigin allows one run of ObserveOriginFailure at a time.
	isProbingOrigin atomic.Bool
	readers         readerTable

	objectCheckBytes, attestedObjects prometheus.Counter
}

// NewChecker registers its metrics with process.
func NewChecker(process *process.Process, driver *driver.Driver, peers *peers.Client, origins *origin.Set, archiveLocator *archive.Locator, openCopy CopyOpener) *Checker {
	return &Checker{
		process: process, driver: driver, peers: peers, origins: origins, archiveLocator: archiveLocator, openCopy: openCopy,
		originClient: origin.NewClient(process.Credentials, "chunksched-scheduler"),
		schemas:      newSchemaCache(), rowCounts: newRowCountTable(), largeSchemaChecks: semaphore.NewWeighted(maxLargeSchemaChecks),
		copyCounts: semaphore.NewWeighted(maxCopyCounts), objectVerifications: semaphore.NewWeighted(maxObjectVerifications),
		backgroundReads:  rate.NewLimiter(backgroundBytesPerSecond, objectBufferBytes),
		objectCheckBytes: process.NewCounter("object_check_bytes_total", "Bytes that this scheduler has read from the origin to check objects."),
		attestedObjects:  process.NewCounter("attested_objects_total", "Objects that this scheduler has checked by the origin's checksum, without reading them."),
	}
}

// CheckIsMissing reports whether the origin lacks the object of a published version, and why. Without isMissing, err
// means that the origin has not answered.
func (c *Checker) CheckIsMissing(ctx context.Context, check objectcore.Check) (isMissing bool, err error) {
	const maxAttempts = 4
	for attempt := 1; ; attempt++ {
		err := c.readObject(ctx, check, &pb.ObjectReport{})
		if errors.Is(err, errOtherContents) || format.IsInvalid(err) {
			return true, err
		}
		// Without the permission to list a bucket, S3 answers 403 for a missing object.
		if kind := origin.GetKind(err); err == nil || kind == origin.KindObject || kind == origin.KindAccess {
			return err != nil, err
		}
		if attempt == maxAttempts || !ctxtime.Sleep(ctx, c.process.GetSettings().Cycle) {
			return false, err
		}
	}
}
