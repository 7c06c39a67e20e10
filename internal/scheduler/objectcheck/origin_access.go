package objectcheck

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// This file moves leadership away from a scheduler that alone cannot use the origin.
// Uploads, object checks and archive writes run on the leader, so its firewall or its expired
// credentials would otherwise stop them all. An outage of the origin moves nothing.

// ObserveOriginFailure follows a failure of the access that probe repeats. It does not block.
func (c *Checker) ObserveOriginFailure(probe *pb.ProbeOriginRequest) {
	leader, _ := c.process.Node.GetLeader()
	if leader != c.process.Name || c.isProbingOrigin.Swap(true) {
		return
	}
	c.process.Go(func() {
		defer c.isProbingOrigin.Store(false)
		for isUnfinished := true; isUnfinished; {
			err := c.transferToPeerWithOriginAccess(probe)
			isRunning := ctxtime.Sleep(c.process.Context, c.process.GetSettings().HeartbeatInterval)
			leader, _ := c.process.Node.GetLeader()
			isUnfinished = err != nil && isRunning && (leader == c.process.Name || leader == "")
		}
	})
}

// transferToPeerWithOriginAccess returns nil if no transfer is needed.
func (c *Checker) transferToPeerWithOriginAccess(probe *pb.ProbeOriginRequest) error {
	successor := c.findPeerWithOriginAccess(probe)
	// The own probe comes last, so that the end of an outage does not look like a local fault.
	if successor == "" || c.probeOrigin(c.process.Context, probe) == nil {
		return nil
	}
	err := c.process.Node.TransferLeadership(c.process.Context, successor)
	c.process.Logger.Error("only this scheduler cannot use the origin, so it transfers leadership", "successor", successor, "transfer_error", err)
	return err
}

// HandleUploadFailure returns the error for the client, which is transient if the origin
// refuses only this scheduler.
func (c *Checker) HandleUploadFailure(err error) error {
	probe := &pb.ProbeOriginRequest{}
	c.ObserveOriginFailure(probe)
	if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Code() == connect.CodeFailedPrecondition &&
		c.probeOrigin(c.process.Context, probe) != nil && c.findPeerWithOriginAccess(probe) != "" {
		return connect.Errorf(connect.CodeUnavailable, "the origin refuses scheduler %s, which transfers leadership: %s", c.process.Name, refusal.Message())
	}
	return err
}

// findPeerWithOriginAccess returns the name of another scheduler whose probe succeeds, or "".
func (c *Checker) findPeerWithOriginAccess(probe *pb.ProbeOriginRequest) string {
	return c.peers.FindSucceedingPeer(c.process.GetTimeout(), func(ctx context.Context, peer api.PeerServiceClient) error {
		_, err := peer.ProbeOrigin(ctx, probe)
		return err
	})
}

func (c *Checker) probeOrigin(ctx context.Context, probe *pb.ProbeOriginRequest) error {
	if probe.GetObject() == nil {
		ctx, cancel := context.WithTimeout(ctx, c.process.GetTimeout())
		defer cancel()
		if probe.ArchiveUrl != nil {
			return c.probeArchive(ctx, probe.GetArchiveUrl())
		}
		return c.origins.ProbeUploads(ctx)
	}
	err := c.CheckObjectSize(probe.GetObject())
	if origin.GetKind(err) == origin.KindObject {
		// An answer about the object shows that the origin allows this scheduler.
		return nil
	}
	return err
}

// ProbeOrigin implements PeerService.
func (c *Checker) ProbeOrigin(ctx context.Context, probe *pb.ProbeOriginRequest) (*pb.ProbeOriginResponse, error) {
	return &pb.ProbeOriginResponse{}, c.probeOrigin(ctx, probe)
}

// probeArchive makes the requests with which this scheduler would begin a term.
func (c *Checker) probeArchive(ctx context.Context, recordedURL string) error {
	target, err := c.archiveLocator.SelectTarget(ctx, recordedURL)
	if err != nil {
		return err
	}
	if target.URL() != recordedURL {
		return target.Probe(ctx)
	}
	view := c.driver.Lock()
	archivedSequence := view.State.ArchivedSequence()
	view.Unlock()
	return target.CheckAccess(ctx, archivedSequence)
}
