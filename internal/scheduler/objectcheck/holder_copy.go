package objectcheck

import (
	"io"
	"net/http"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file computes the root of a chunk of v0.1.0 from a worker's copy, which its SHA-256 verifies.

// CopyOpener returns the client and the URL for a worker's copy of version.
type CopyOpener func(target workerdial.Target, version uint64) (client *http.Client, url string)

// addRootFromHolder completes the report of a failed check, which says nothing else about the origin's object.
func (c *Checker) addRootFromHolder(check objectcore.Check, report *pb.ObjectReport) {
	report.Root = nil
	for _, holder := range check.Holders {
		client, url := c.openCopy(workerdial.Target{Name: holder.Name, Address: holder.Address, Relays: holder.Relays}, check.Version)
		object := origin.ObjectReader{
			Context: c.process.Context, Client: &origin.Client{HTTP: client, UserAgent: c.originClient.UserAgent}, URL: url, Size: check.Spec.GetSize(),
			StallTimeout: stallTimeoutFactor * c.process.GetTimeout(),
		}
		hashed := &pb.ObjectReport{}
		object.Progress = c.newRateMonitor(check.Version)
		err := verifyContents(object, check, hashed, func(output io.Writer) error { return object.CopyRange(output, 0, object.Size) })
		client.CloseIdleConnections()
		if err == nil {
			report.Root, report.Format = hashed.GetRoot(), hashed.GetFormat()
			return
		}
	}
}
