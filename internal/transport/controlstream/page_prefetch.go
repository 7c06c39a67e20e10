package controlstream

import (
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// pagePrefetcher receives and decodes the next page of a full snapshot while the handler applies the last.
type pagePrefetcher struct {
	rpcStream[*pb.GatewayMessage, *pb.GatewayUpdate]
	// next is nil unless a Receive has been started.
	next chan receivedUpdate
}

type receivedUpdate struct {
	update *pb.GatewayUpdate
	err    error
}

func (p *pagePrefetcher) Receive() (*pb.GatewayUpdate, error) {
	var received receivedUpdate
	if p.next != nil {
		received, p.next = <-p.next, nil
	} else {
		received = p.receiveUpdate()
	}
	if received.err == nil && received.update.GetDelta().GetMorePages() {
		next := make(chan receivedUpdate, 1)
		p.next = next
		go func() { next <- p.receiveUpdate() }()
	}
	return received.update, received.err
}

func (p *pagePrefetcher) receiveUpdate() receivedUpdate {
	update, err := p.rpcStream.Receive()
	return receivedUpdate{update, err}
}

// Close must follow the end of the stream's context.
func (p *pagePrefetcher) Close() error {
	if p.next != nil {
		<-p.next
	}
	return p.rpcStream.Close()
}
