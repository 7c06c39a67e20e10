package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/submission"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file takes an object that arrives with its submission. The leader does what a publisher
// does for a larger one: it validates and hashes it, previews the change, and stores it in the origin.

// submitInlineObject answers a request that has content.
func (s *apiService) submitInlineObject(ctx context.Context, message *pb.SubmitChangeRequest) ([]submission.Answer, error) {
	object := &origin.SmallObject{Dataset: message.GetChange().GetDataset(), Content: message.GetContent(), SHA256: sha256.Sum256(message.GetContent())}
	// A further attempt of the handler shares the message.
	request := proto.CloneOf(message.GetChange())
	if err := completeInlineRequest(request, object, message.GetDryRun()); err != nil {
		return nil, err
	}
	store := func(ctx context.Context, request *pb.ChangeRequest, token string, onWrite func()) error {
		object.Token = token
		return s.storeInlineObject(ctx, request, object, message.GetRequiresNewVersion(), onWrite)
	}
	return s.submitter.SubmitWithObject(ctx, message, request, store)
}

// completeInlineRequest reduces the addition to its range, its format, and the object's size and SHA-256.
func completeInlineRequest(request *pb.ChangeRequest, object *origin.SmallObject, isDryRun bool) error {
	size, digest := int64(len(object.Content)), hex.EncodeToString(object.SHA256[:])
	switch stated := cmp.Or(request.GetAdd()...); {
	case size > nodeprotocol.MaxInlineObjectBytes:
		return catalog.Errorf(catalog.Invalid, "content has %d bytes, expected at most %d: upload it with CreateUpload", size, nodeprotocol.MaxInlineObjectBytes)
	case isDryRun:
		return catalog.Errorf(catalog.Invalid, "dry_run cannot be combined with content, which would be stored")
	case len(request.GetAdd()) != 1 || stated.GetUrl() != "" || stated.GetPatch() != nil:
		return catalog.Errorf(catalog.Invalid, "with content, expected one addition without url and patch; the change has %d additions", len(request.GetAdd()))
	case cmp.Or(stated.GetSize(), size) != size || !strings.EqualFold(cmp.Or(stated.GetSha256(), digest), digest):
		return catalog.Errorf(catalog.Invalid, "content has %d bytes and the SHA-256 %s, but the addition states %d and %.64q", size, digest, stated.GetSize(), stated.GetSha256())
	default:
		request.Add[0] = &pb.ChunkSpec{Start: stated.GetStart(), End: stated.GetEnd(), Format: stated.GetFormat(), Size: size, Sha256: digest}
		request.NewObjects = true
		return catalog.ValidateRange(stated.GetStart(), stated.GetEnd())
	}
}

// storeInlineObject implements submission.StoreFunc.
func (s *apiService) storeInlineObject(
	ctx context.Context, request *pb.ChangeRequest, object *origin.SmallObject, requiresNewVersion bool, onWrite func(),
) error {
	if err := authorizeDataset(ctx, request.GetDataset()); err != nil {
		return err
	}
	var visibleURL string
	definition, err := driver.ReadAsLeader(s.driver, func(view driver.View) (*pb.Dataset, error) {
		dataset, err := view.Catalog().RequireDataset(request.GetDataset())
		if err != nil {
			return nil, err
		}
		visibleURL = findVisibleURL(dataset, request.Add[0])
		return view.Core.DescribeDataset(dataset), nil
	})
	if err != nil {
		return err
	}
	description, err := describeInlineObject(ctx, request, object.Content, definition)
	if err != nil {
		return err
	}
	if visibleURL != "" && !requiresNewVersion && s.objects.HasContent(ctx, visibleURL, object.Content) {
		// Under a new name, the same bytes would become a new version. That is only needed to replace a lost object.
		request.Add[0].Url = visibleURL
		return s.previewInlineChange(ctx, request, description, false)
	}
	var refusal error
	err = s.origins.StoreObject(ctx, object, func(objectURL string) error {
		request.Add[0].Url = objectURL
		if refusal = s.previewInlineChange(ctx, request, description, requiresNewVersion); refusal == nil {
			onWrite()
			s.objectCache.Distribute(objectURL, object.Content)
		}
		return refusal
	})
	if err != nil && refusal == nil && ctx.Err() == nil {
		return s.objects.HandleUploadFailure(err)
	}
	return err
}

// findVisibleURL returns that of the visible version with the range and the bytes of chunk, or "".
func findVisibleURL(dataset catalog.Dataset, chunk *pb.ChunkSpec) string {
	visible := dataset.FindVisible(chunk.GetStart())
	if visible.IsZero() || visible.Start() != chunk.GetStart() || visible.End() != chunk.GetEnd() ||
		hex.EncodeToString(visible.SHA256Bytes()) != chunk.GetSha256() {
		return ""
	}
	return visible.URL()
}

// describeInlineObject validates content, and replaces the addition by its full description.
func describeInlineObject(ctx context.Context, request *pb.ChangeRequest, content []byte, dataset *pb.Dataset) (*pb.TableDescription, error) {
	chunk, file := request.Add[0], bytes.NewReader(content)
	isDetected := request.GetDetectedFormats() || chunk.GetFormat() == format.Unspecified
	chunk.Format = cmp.Or(chunk.GetFormat(), dataset.GetFormat(), format.Detect(content[:min(len(content), format.DetectionSize)]))
	switch expected := dataset.GetFormat(); {
	case !isDetected || chunk.GetFormat() == expected:
	case expected != format.Unspecified:
		return nil, catalog.Errorf(catalog.Invalid, "dataset %q has the format %s, but content is %s", dataset.GetName(), format.GetName(expected), format.GetName(chunk.GetFormat()))
	case chunk.GetFormat() == format.Opaque:
		return nil, catalog.Errorf(catalog.Invalid, "content is neither JSON Lines nor Parquet: to give dataset %q the format opaque, state it", dataset.GetName())
	}
	request.DetectedFormats = isDetected
	described, inspection, err := parts.Describe(ctx, parts.Object{
		Chunk: chunk, Stream: bytes.NewReader(content), Content: file, KeyField: dataset.GetKeyField(), PartSize: dataset.GetPartSize(),
	})
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case inspection.IsEmpty && !request.GetAllowEmpty():
		return nil, catalog.Errorf(catalog.Invalid, "content has no rows: to publish an empty chunk, set allow_empty")
	case err != nil:
		return nil, catalog.Errorf(catalog.Invalid, "content is invalid: %v", err)
	}
	request.Add[0], request.AllowShrink = described, request.GetAllowShrink() || inspection.IsEmpty
	if isDetected && described.GetFormat() == format.Opaque {
		// A separate upload leaves this format to the dataset too, and an idempotency key covers the stated format.
		described.Format = format.Unspecified
	}
	description := &pb.TableDescription{}
	if format.HasSchema(described.GetFormat()) {
		schema, err := format.ReadSchema(io.NewSectionReader(file, 0, file.Size()), described.GetFormat())
		if err != nil {
			return nil, catalog.Errorf(catalog.Invalid, "content is invalid: %v", err)
		}
		described.SchemaHash, description.Columns = schema.ComputeHash(), schema
	}
	return description, nil
}

// previewInlineChange keeps the object of a change that would be refused, or would fail, out of the origin.
func (s *apiService) previewInlineChange(ctx context.Context, request *pb.ChangeRequest, description *pb.TableDescription, requiresNewVersion bool) error {
	parsed := catalog.ParseChange(request)
	var isVisible bool
	preview, err := driver.ReadAsLeader(s.driver, func(view driver.View) (*pb.Change, error) {
		resolution, err := view.Catalog().ResolveParsedChange(parsed, apicall.GetCaller(ctx).Name, view.State.Number())
		if err == nil {
			// Under another name, such as that of a repaired object, the same bytes would become a new version.
			chunk := request.Add[0]
			visible := view.Catalog().Dataset(request.GetDataset()).FindVisible(chunk.GetStart())
			isVisible = !visible.IsZero() && hex.EncodeToString(visible.SHA256Bytes()) == chunk.GetSha256()
		}
		return resolution.Change, err
	})
	switch addsVersion := preview.GetAddedCount() > 0 && preview.GetId() == 0; {
	case catalog.IsDeferral(err) && request.GetWriter() != nil:
		return nil
	case err != nil:
		return err
	case requiresNewVersion && (!addsVersion || isVisible):
		return catalog.Errorf(catalog.AlreadyExists, "the change repeats an earlier one, and requires_new_version is set")
	case !addsVersion, preview.GetRemovedCount() == 0 && description.GetColumns() == nil:
		return nil
	}
	// What cannot be checked now is checked before the decision.
	_, err = s.CheckChunks(ctx, &pb.CheckChunksRequest{
		Dataset: request.GetDataset(), Chunks: []*pb.ChunkSpec{proto.CloneOf(request.Add[0])}, Description: description,
		AllowEmpty: request.GetAllowEmpty(), AllowSchemaChange: request.GetAllowSchemaChange(),
		// Only the resolution knows whether the guard applies to a writer's change.
		AllowShrink: request.GetAllowShrink() || request.GetWriter() != nil,
	})
	return err
}
