package objectcheck

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/chunk/replacement"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// backgroundBytesPerSecond limits all checks of visible versions together. It is
	// enough for 900 patched chunks of 500 MB an hour.
	backgroundBytesPerSecond = 125e6
	objectBufferBytes        = 256 << 10
	// wrongObjectAttempts must agree that an object is wrong.
	wrongObjectAttempts = 3
	// stallTimeoutFactor times GetTimeout is how long the origin may send nothing.
	stallTimeoutFactor = 2
	// A check that stays below minCheckBytesPerSecond for rateIntervalCycles yields its slot.
	minCheckBytesPerSecond = 1e6
	rateIntervalCycles     = 5
)

var (
	errOtherContents = errors.New("the object has other contents")
	errNoRows        = fmt.Errorf("%w: it has no rows; to publish an empty chunk, set AllowEmpty (--allow-empty)", errOtherContents)
)

// CheckObject implements schedulercore.Output.
func (c *Checker) CheckObject(check objectcore.Check) {
	c.process.Go(func() {
		report := c.checkTablesAndContents(check)
		if state := report.GetState(); state == catalog.ObjectUnchecked || state == catalog.ObjectWrong {
			c.addRootFromHolder(check, report)
		}
		if c.process.Context.Err() == nil {
			c.driver.RunEvent(func(view driver.View) { view.Core.ObjectChecked(report, view.Now) })
		}
	})
}

func (c *Checker) checkTablesAndContents(check objectcore.Check) *pb.ObjectReport {
	if check.Tables == nil || !check.ReadsContents {
		return c.checkObjectRepeatedly(check)
	}
	tableCheck := check
	tableCheck.ReadsContents, check.Tables = false, nil
	tables := c.checkObjectRepeatedly(tableCheck)
	if tables.GetState() != catalog.ObjectPresent {
		return tables
	}
	report := c.checkObjectRepeatedly(check)
	report.AcceptedSchema, report.FootersValid, report.JsonTablesValid = tables.GetAcceptedSchema(), tables.GetFootersValid(), tables.GetJsonTablesValid()
	return report
}

func (c *Checker) checkObjectRepeatedly(check objectcore.Check) *pb.ObjectReport {
	ctx := c.process.Context
	if check.ReadsContents && check.HashTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, check.HashTimeout)
		defer cancel()
	}
	startedAt := time.Now()
	report := c.confirmDescribedObject(ctx, check)
	if report == nil {
		report = c.checkObjectWithPeers(ctx, check)
	}
	for attempt := 1; attempt < wrongObjectAttempts && report.GetState() == catalog.ObjectWrong; attempt++ {
		// The core spreads the checks of a pending version's refusal over time, without holding a slot.
		if report.GetContentsWrong() || check.IsBackground {
			ctxtime.Sleep(c.process.Context, c.process.GetSettings().Cycle)
		} else if time.Since(startedAt) > c.process.GetTimeout() {
			// Further timeouts would postpone both the start and the end of that time.
			break
		}
		report = c.checkObjectWithPeers(c.process.Context, check)
	}
	return report
}

func (c *Checker) checkObject(ctx context.Context, check objectcore.Check) *pb.ObjectReport {
	report := &pb.ObjectReport{Version: check.Version}
	err := c.readObject(ctx, check, report)
	if err == nil {
		return report
	}
	report.State, report.Error, report.ContentsWrong = catalog.ObjectUnchecked, err.Error(), isContentsError(err)
	if ctx.Err() != nil {
		return report
	}
	// The added object was readable, so the core fails the change if that of a reference stays unreadable.
	_, isReferenceUnreadable := errors.AsType[*referenceError](err)
	if report.GetContentsWrong() || isReferenceUnreadable || c.isObjectAtFault(check, err) {
		report.State = catalog.ObjectWrong
	} else {
		report.Inconclusive = isInconclusive(check, err)
		c.ObserveOriginFailure(&pb.ProbeOriginRequest{Object: check.Spec})
	}
	return report
}

func isContentsError(err error) bool {
	return format.IsInvalid(err) || errors.Is(err, errOtherContents) || errors.Is(err, errOtherSchema) || errors.Is(err, replacement.ErrShrink) ||
		errors.Is(err, replacement.ErrRowCount) ||
		errors.Is(err, format.ErrOtherTables)
}

// isInconclusive returns pb.ObjectReport.Inconclusive.
func isInconclusive(check objectcore.Check, err error) bool {
	return origin.GetKind(err) == origin.KindObject && len(check.References) == 0
}

// isObjectAtFault reports whether err is a refusal that concerns this object, and not the whole origin.
func (c *Checker) isObjectAtFault(check objectcore.Check, err error) bool {
	refusal, isRefusal := errors.AsType[*origin.Error](err)
	switch {
	case !isRefusal || refusal.Kind != origin.KindObject && refusal.Kind != origin.KindAccess:
		return false
	case refusal.Kind == origin.KindObject && check.IsBackground:
		// That only raises a warning, which a later check can end.
		return true
	case refusal.IsConclusive && len(check.References) < 2:
		// Only the absence of several objects suggests an outage, such as an unmounted disk.
		return true
	}
	return slices.ContainsFunc(slices.Concat(check.References, check.Siblings), func(reference *pb.ChunkSpec) bool {
		return c.CheckObjectSize(reference) == nil
	}) && (refusal.Kind == origin.KindObject || c.findPeerWithOriginAccess(&pb.ProbeOriginRequest{Object: check.Spec}) == "")
}

// CheckObjectSize returns nil if the origin serves object with its size.
func (c *Checker) CheckObjectSize(object *pb.ChunkSpec) error {
	return c.readObject(c.process.Context, objectcore.Check{StoredChunk: objectcore.StoredChunk{Spec: object}}, &pb.ObjectReport{})
}

// HasContent reports whether a read of the object at objectURL succeeds, and returns exactly content.
func (c *Checker) HasContent(ctx context.Context, objectURL string, content []byte) bool {
	object, err := c.openObject(ctx, &pb.ChunkSpec{Url: objectURL, Size: int64(len(content))})
	stored := make([]byte, len(content))
	if err == nil {
		_, err = object.ReadAt(stored, 0)
	}
	return err == nil && bytes.Equal(stored, content)
}

// newRateMonitor passes the size of each write to newProgressMonitor.
func (c *Checker) newRateMonitor(version uint64) io.Writer {
	reportProgress := c.newProgressMonitor(version)
	return writerFunc(func(data []byte) (int, error) { return len(data), reportProgress(int64(len(data))) })
}

// newProgressMonitor returns a function that demotes the version's check once it is slow for a whole
// interval. That function is safe for concurrent use. A check with the version zero holds no slot.
func (c *Checker) newProgressMonitor(version uint64) func(addedByteCount int64) error {
	var mutex sync.Mutex
	interval := rateIntervalCycles * c.process.GetSettings().Cycle
	startedAt, byteCount, isDemoted := time.Now(), int64(0), version == 0
	return func(addedByteCount int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		byteCount += addedByteCount
		elapsed := time.Since(startedAt)
		if isDemoted || elapsed < interval {
			return nil
		}
		if float64(byteCount) < minCheckBytesPerSecond*elapsed.Seconds() {
			c.driver.RunEvent(func(view driver.View) { isDemoted = view.Core.DemoteObjectCheck(version) })
			if !isDemoted {
				return fmt.Errorf("the origin has sent only %d bytes in %s", byteCount, elapsed.Round(time.Millisecond))
			}
		}
		startedAt, byteCount = time.Now(), 0
		return nil
	}
}

func (c *Checker) openObject(ctx context.Context, spec *pb.ChunkSpec) (origin.ObjectReader, error) {
	timeout := stallTimeoutFactor * c.process.GetTimeout()
	resolveContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	url, err := c.origins.ResolveURL(resolveContext, spec.GetUrl())
	return origin.ObjectReader{Context: ctx, StallTimeout: timeout, Client: c.originClient, URL: url, Size: spec.GetSize()}, err
}

// readObject fills in report, unless it fails.
func (c *Checker) readObject(ctx context.Context, check objectcore.Check, report *pb.ObjectReport) error {
	object, err := c.openObject(ctx, check.Spec)
	if err != nil {
		return err
	}
	if !check.ReadsContents {
		// The answer to a ranged request states the object's size.
		report.State = catalog.ObjectPresent
		if check.Tables != nil {
			return c.CheckTables(ctx, check, report)
		}
		if check.DetectsFormat && object.Size > 0 {
			prefix, err := format.ReadPrefix(object)
			report.Format = format.Detect(prefix)
			return err
		}
		report.Format = format.Detect(nil)
		return object.CopyRange(io.Discard, 0, min(object.Size, 1))
	}
	progress := writerFunc(func(data []byte) (int, error) {
		c.objectCheckBytes.Add(float64(len(data)))
		if !check.IsBackground || check.IsAwaited {
			return len(data), nil
		}
		return len(data), c.backgroundReads.WaitN(ctx, len(data))
	})
	object.Progress = progress
	if check.Version != 0 {
		// Only a check that the core has started holds a slot.
		object.Progress = io.MultiWriter(progress, c.newRateMonitor(check.Version))
	}
	return verifyContents(object, check, report, func(output io.Writer) error {
		if object.Size < minParallelSize || check.IsBackground && !check.IsAwaited {
			return object.CopyRange(output, 0, object.Size)
		}
		return c.copyObject(object, output, probeRetryTimeout)
	})
}

// verifyContents sets the root and the format of report.
func verifyContents(object origin.ObjectReader, check objectcore.Check, report *pb.ObjectReport, copyContents func(io.Writer) error) error {
	spec, hash := check.Spec, sha256.New()
	tree, validator := &proof.Builder{}, format.NewValidator(spec, check.KeyField)
	// Workers have validated bytes with this hash against a known root and format, unless they have refused the parts' claims.
	hasDoubtedClaims := len(spec.GetParts()) > 0 && spec.GetParts()[0].GetSha256State() != ""
	isDescribed := spec.GetRoot() != "" && spec.GetFormat() != format.Unspecified && !hasDoubtedClaims
	parts := newPartHasher(spec.GetParts())
	outputs := []io.Writer{hash, tree, parts}
	if !isDescribed {
		outputs = append(outputs, validator)
	}
	if err := copyContents(io.MultiWriter(outputs...)); err != nil {
		return err
	}
	if err := compareSHA256(spec, hex.EncodeToString(hash.Sum(nil))); err != nil {
		return err
	}
	if parts.err != nil {
		return parts.err
	}
	root, _ := tree.Finish()
	// The core replaces a visible version's false root by that of the report.
	if !check.IsBackground && spec.GetRoot() != "" && root.String() != spec.GetRoot() {
		return fmt.Errorf("%w: the root of %s is %s, expected %s", errOtherContents, spec.GetUrl(), root, spec.GetRoot())
	}
	if isDescribed {
		report.Root, report.Format = root[:], spec.GetFormat()
		return nil
	}
	result, err := validator.Finish(object)
	report.Root, report.Format = root[:], result.Format
	if err == nil {
		err = format.CompareStatedTables(spec.GetTables(), result.Tables)
	}
	if err == nil && check.NeedsRows && result.IsEmpty && result.Format != format.Opaque {
		return errNoRows
	}
	if check.IsPublished && format.MayBePublished(err) {
		// An earlier release has published it unchecked, and it still needs its root.
		return nil
	}
	return err
}

func compareSHA256(spec *pb.ChunkSpec, actual string) error {
	if !strings.EqualFold(actual, spec.GetSha256()) {
		return fmt.Errorf("%w: the SHA-256 of %s is %s, expected %s", errOtherContents, spec.GetUrl(), actual, spec.GetSha256())
	}
	return nil
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
