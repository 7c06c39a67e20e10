package nodeserver

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// scanBatchSize is the number of versions examined under one hold of the driver's mutex.
	scanBatchSize = 1024
	// maxFoundBytes keeps an answer within the message limit. A version that is
	// left out is downloaded, or adopted when it is assigned.
	maxFoundBytes = httpserver.MaxMessageBytes * 3 / 4
	// maxAttachedSources keeps an assignment within the message limit: a presigned URL can have 2 kB.
	maxAttachedSources = 32
	// maxBytesWithHolders is the size of an assignment from which its further parts get no holders.
	maxBytesWithHolders = httpserver.MaxMessageBytes / 4
	// attachTimeout bounds the delay of an assignment while S3 credentials are refreshed.
	attachTimeout = 100 * time.Millisecond
)

// GetChunkSources implements NodeService.
func (s *Service) GetChunkSources(ctx context.Context, request *pb.GetChunkSourcesRequest) (*pb.GetChunkSourcesResponse, error) {
	response, err := driver.ReadLocal(s.driver, func(view driver.View) (*pb.GetChunkSourcesResponse, error) {
		return view.Core.GetChunkSources(request.GetVersion())
	})
	if err != nil {
		return nil, err
	}
	if request.GetPeersOnly() {
		response.Url, response.PatchUrl = "", ""
		return response, nil
	}
	return response, s.resolveURLs(ctx, response)
}

// resolveURLs replaces submitted URLs with those that a worker can read.
func (s *Service) resolveURLs(ctx context.Context, sources *pb.GetChunkSourcesResponse) (err error) {
	if sources.GetPatchUrl() != "" {
		// Without the patch's URL, the worker downloads the whole object.
		sources.PatchUrl, _ = s.origins.ResolveURL(ctx, sources.GetPatchUrl())
	}
	sources.Url, err = s.origins.ResolveURL(ctx, sources.GetUrl())
	return err
}

// attachSources returns update with DownloadOrder.sources and JoinedPart.holders set in its first orders.
func (s *Service) attachSources(ctx context.Context, update *pb.WorkerUpdate) *pb.WorkerUpdate {
	hasOrder := func(entry *pb.AssignmentEntry) bool { return entry.GetDownload() != nil }
	if !slices.ContainsFunc(update.GetAssignment().GetEntries(), hasOrder) {
		return update
	}
	update = proto.CloneOf(update)
	s.attachPartHolders(update.GetAssignment())
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	attachedCount := 0
	for _, entry := range update.GetAssignment().GetEntries() {
		if !hasOrder(entry) || attachedCount == maxAttachedSources {
			continue
		}
		chunk := entry.GetDownload().GetChunk()
		sources := &pb.GetChunkSourcesResponse{Url: chunk.GetUrl(), PatchUrl: chunk.GetPatch().GetUrl(), IsCached: s.objectCache.HasObject(chunk.GetUrl())}
		if err := s.resolveURLs(ctx, sources); err != nil {
			break // The worker gets the error from GetChunkSources.
		}
		entry.Download.Sources = sources
		attachedCount++
	}
	return update
}

// attachPartHolders lets a join run even if the schedulers stop right after its order. The worker looks up a part without holders.
func (s *Service) attachPartHolders(assignment *pb.Assignment) {
	size := proto.Size(assignment)
	for _, entry := range assignment.GetEntries() {
		parts := entry.GetDownload().GetParts()
		if len(parts) == 0 || size >= maxBytesWithHolders {
			continue
		}
		view := s.driver.Lock()
		for _, part := range parts {
			if sources, err := view.Core.GetChunkSources(part.GetVersion()); err == nil && size < maxBytesWithHolders {
				part.Holders = sources.GetPeers()
				size += proto.Size(part)
			}
		}
		view.Unlock()
	}
}

// FindVersions scans the catalog for hashes: an index would take memory for every
// version, and only a migration searches by hash.
func (s *Service) FindVersions(ctx context.Context, request *pb.FindVersionsRequest) (*pb.FindVersionsResponse, error) {
	const bytesPerVersion = 512
	if err := calllimit.ReserveResponse(ctx, bytesPerVersion*len(request.GetIds())); err != nil {
		return nil, err
	}
	hashes, err := parseHashes(request.GetSha256())
	if err != nil {
		return nil, err
	}
	response, err := driver.ReadLocal(s.driver, func(view driver.View) (*pb.FindVersionsResponse, error) {
		return findVersionsByID(view.State, request.GetIds(), request.GetAdoptedIds())
	})
	if err != nil || len(hashes) == 0 {
		return response, err
	}
	if err := s.scanSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.scanSlots.Release(1)
	size := proto.Size(response)
	for batch := range slices.Chunk(s.findVersionIDs(hashes), scanBatchSize) {
		view := s.driver.Lock()
		for _, id := range batch {
			if version := view.State.Version(id); !version.IsZero() && version.IsLive() && !version.IsPart() {
				found := &pb.FoundVersion{Version: id, Order: version.ToDownloadOrder(pb.Reason_REASON_UNSPECIFIED, 0)}
				size += proto.Size(found)
				if size <= maxFoundBytes {
					response.Versions = append(response.Versions, found)
				}
			}
		}
		view.Unlock()
	}
	return response, nil
}

func findVersionsByID(current *placement.State, ids, adoptedIDs []uint64) (*pb.FindVersionsResponse, error) {
	if count := len(ids) + len(adoptedIDs); count > nodeprotocol.MaxReportEntries {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the request has %d ids, expected at most %d", count, nodeprotocol.MaxReportEntries)
	}
	response := &pb.FindVersionsResponse{LastVersion: current.LastVersion()}
	for _, id := range adoptedIDs {
		if version := current.Version(id); !version.IsZero() && version.Object() == catalog.ObjectWrong {
			response.WrongObjects = append(response.WrongObjects, id)
		}
	}
	for _, id := range ids {
		if version := current.Version(id); !version.IsZero() && !version.Dataset().IsZero() {
			response.Versions = append(response.Versions, &pb.FoundVersion{Version: id, Order: version.ToDownloadOrder(pb.Reason_REASON_UNSPECIFIED, 0)})
		}
	}
	return response, nil
}

// findVersionIDs scans the catalog without the driver's mutex.
func (s *Service) findVersionIDs(hashes map[[sha256.Size]byte]bool) (ids []uint64) {
	view := s.driver.Lock()
	versionView := view.Catalog().TakeVersionView()
	view.Unlock()
	for versions := range versionView {
		for _, version := range versions {
			if hashes[version.SHA256()] {
				ids = append(ids, version.ID())
			}
		}
	}
	return ids
}

func parseHashes(texts []string) (map[[sha256.Size]byte]bool, error) {
	if len(texts) > nodeprotocol.MaxReportEntries {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the request has %d hashes, expected at most %d", len(texts), nodeprotocol.MaxReportEntries)
	}
	hashes := make(map[[sha256.Size]byte]bool, len(texts))
	for _, text := range texts {
		hash, err := hex.DecodeString(text)
		if err != nil || len(hash) != sha256.Size {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "invalid sha256 %.100q: expected 64 hexadecimal digits", text)
		}
		hashes[[sha256.Size]byte(hash)] = true
	}
	return hashes, nil
}
