package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxMessageBytes is the documented limit of an RPC message.
const maxMessageBytes = 4 << 20

// startControlProxy relays the worker's calls to a random scheduler, and alters its reports during a fault.
func (p *process) startControlProxy() {
	transport, schedulers := newTransport(p.getCertificatePath()), p.listNodes("scheduler")
	transport.ForceAttemptHTTP2, transport.DisableKeepAlives, transport.TLSHandshakeTimeout = true, true, watchDelay
	transport.DialContext = func(_ context.Context, network, _ string) (connection net.Conn, err error) {
		for _, index := range rand.Perm(len(schedulers)) {
			connection, err = net.DialTimeout(network, schedulers[index].getAddress(0), watchDelay)
			if err == nil {
				break
			}
		}
		return connection, err
	}
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: "scheduler"})
	forwarder.Transport, forwarder.FlushInterval, forwarder.ErrorLog = reportForger{p, transport}, -1, discardLogger
	server := newTLSServer(fmt.Sprint("127.0.0.1:", p.Port+controlProxyOffset), p.getClusterPath("scheduler-1/node.pem"), forwarder)
	go func() { p.recordFailure("control proxy", server.ListenAndServeTLS("", "")) }()
}

type reportForger struct {
	*process
	transport *http.Transport
}

// RoundTrip implements http.RoundTripper.
func (f reportForger) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/StreamWorker") {
		return f.transport.RoundTrip(request)
	}
	var mutex sync.Mutex
	var assigned []uint64
	request.Header.Del("Connect-Accept-Encoding")
	request.Body = editMessages(request.Body, &pb.WorkerMessage{}, func(message *pb.WorkerMessage) {
		mutex.Lock()
		defer mutex.Unlock()
		kind := f.proxyFault.Load().(string)
		if message.GetReport() != nil && strings.HasPrefix(kind, "misreport") {
			f.addCount("reports with "+kind, 1)
			f.forgeReport(kind, message.GetReport(), assigned)
		}
		assigned = nil
	})
	response, err := f.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	response.Body = editMessages(response.Body, &pb.WorkerUpdate{}, func(update *pb.WorkerUpdate) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range update.GetAssignment().GetEntries() {
			if entry.GetDownload() != nil {
				assigned = append(assigned, entry.GetVersion())
			}
		}
	})
	return response, nil
}

// editMessages decodes each uncompressed message of a Connect stream into message, and encodes it again after edit.
func editMessages[Message proto.Message](source io.ReadCloser, message Message, edit func(Message)) io.ReadCloser {
	reader, writer := io.Pipe()
	copyMessage := func() error {
		var header struct {
			Flags  byte
			Length uint32
		}
		if err := binary.Read(source, binary.BigEndian, &header); err != nil {
			return err
		}
		data := make([]byte, header.Length)
		if _, err := io.ReadFull(source, data); err != nil {
			return err
		}
		if header.Flags == 0 {
			if err := proto.Unmarshal(data, message); err != nil {
				return err
			}
			edit(message)
			data, _ = proto.Marshal(message)
		}
		_, err := writer.Write(append(binary.BigEndian.AppendUint32([]byte{header.Flags}, uint32(len(data))), data...))
		return err
	}
	go func() {
		defer source.Close()
		var err error
		for err == nil {
			err = copyMessage()
		}
		writer.CloseWithError(err)
	}()
	return reader
}

// forgeReport takes the versions that were assigned since the last report.
func (p *process) forgeReport(kind string, report *pb.WorkerReport, assigned []uint64) {
	const maxVersion, maxSize = 2000, 1 << 40
	switch kind {
	case "misreport-complete":
		for _, version := range assigned {
			p.writeEvent(event{Forged: &forgedCopy{p.Name, version}})
		}
		report.Complete, report.Absent, report.Failures = append(report.Complete, assigned...), nil, nil
	case "misreport-lost":
		report.Absent, report.Applied = append(report.Absent, report.Complete...), report.Applied+1000
	case "misreport-failure":
		for _, version := range report.Complete {
			report.Failures = append(report.Failures, &pb.DownloadFailure{Version: version, Kind: pb.FailureKind(rand.IntN(5))})
		}
		report.Complete = nil
	case "misreport-progress":
		for _, version := range report.Complete {
			report.Progress = append(report.Progress, &pb.DownloadProgress{Version: version, Received: maxSize, Written: maxSize, Source: pb.TransferSource(rand.IntN(6))})
		}
		report.Complete, report.ReceivedBytes, report.BusyNanoseconds = nil, int64(rand.Uint64()), int64(rand.Uint64())
	case "misreport-applied":
		report.Applied = rand.Uint64N(2) * math.MaxUint64
	case "misreport-peers":
		for id := range uint32(4) {
			report.PeerFaults = append(report.PeerFaults, &pb.WorkerFault{Worker: id + rand.Uint32N(10), Version: rand.Uint64N(maxVersion), Kind: 1})
		}
	case "misreport-unknown":
		for range 50 {
			report.Unknown = append(report.Unknown, &pb.UnknownCopy{Version: rand.Uint64N(maxVersion), Size: rand.Int64N(maxSize)})
		}
	case "misreport-condition":
		report.Leaving, report.DiskError = rand.IntN(2) == 0, strings.Repeat("forged", rand.IntN(5)/4)
	case "misreport-size":
		failure := &pb.DownloadFailure{}
		report.Failures = append(report.Failures, failure)
		const framingBytes = 20
		failure.Message = strings.Repeat("x", maxMessageBytes-framingBytes-proto.Size(report))
	}
	if report.Spec == nil {
		return
	}
	switch kind {
	case "misreport-spec-limits":
		report.Spec.Capacity, report.Spec.DownloadBudget, report.Spec.UploadLimit = 1<<47, 1e13, 1e13
	case "misreport-spec-size":
		const unknownFieldNumber = 1000
		tag := protowire.AppendTag(nil, unknownFieldNumber, protowire.BytesType)
		report.Spec.ProtoReflect().SetUnknown(protowire.AppendBytes(tag, make([]byte, maxMessageBytes*3/4)))
	}
}
