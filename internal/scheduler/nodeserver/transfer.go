package nodeserver

import (
	"context"
	"iter"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// pageSlotTimeout is how long one page keeps its slot while it is being sent,
	// so that slow gateways cannot occupy all slots.
	pageSlotTimeout = 100 * time.Millisecond
	maxPageSlots    = 8
	// unsharedPageCount is the number of pages that a transfer keeps until it has a second stream.
	unsharedPageCount = 16
)

type transferKey struct {
	full *schedulercore.FullSnapshot
	// isBinary means that the stream has the binary codec.
	isBinary bool
}

// transfer holds the pages of a full snapshot. They are built on demand, once for
// all the streams that send it concurrently.
type transfer struct {
	// streamCount is guarded by the table's mutex.
	streamCount int
	isBinary    bool

	mutex                sync.Mutex
	pages                []*pb.GatewayUpdate
	isComplete, isShared bool
	next                 func() (*pb.SnapshotDelta, bool)
	stop                 func()
}

// getPage returns the last page for any higher index.
func (t *transfer) getPage(index int) (page *pb.GatewayUpdate, isLast bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index >= len(t.pages) && !t.isComplete {
		delta, _ := t.next()
		update := &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: delta}}
		if t.isBinary {
			update = encodeUpdate(update)
		}
		t.pages, t.isComplete = append(t.pages, update), !delta.GetMorePages()
		if count := len(t.pages); !t.isShared && count > unsharedPageCount {
			t.pages[count-1-unsharedPageCount] = nil
		}
	}
	return t.pages[min(index, len(t.pages)-1)], t.isComplete && index >= len(t.pages)-1
}

// lacksPage is false while another goroutine is building a page.
func (t *transfer) lacksPage(index int) bool {
	if !t.mutex.TryLock() {
		return false
	}
	defer t.mutex.Unlock()
	return index >= len(t.pages)
}

// sharePages fails if a page has been discarded.
func (t *transfer) sharePages() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isShared = t.isShared || len(t.pages) <= unsharedPageCount
	return t.isShared
}

// transferTable holds the transfers that some stream is sending.
type transferTable struct {
	mutex     sync.Mutex
	transfers map[transferKey]*transfer
}

func (t *transferTable) acquireTransfer(key transferKey, stateLock sync.Locker) *transfer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.transfers == nil {
		t.transfers = map[transferKey]*transfer{}
	}
	shared := t.transfers[key]
	if shared == nil || !shared.sharePages() {
		shared = &transfer{isBinary: key.isBinary, isShared: shared != nil}
		shared.next, shared.stop = iter.Pull(key.full.Pages(stateLock, key.isBinary))
		t.transfers[key] = shared
	}
	shared.streamCount++
	return shared
}

func (t *transferTable) releaseTransfer(key transferKey, shared *transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shared.streamCount--; shared.streamCount > 0 {
		return
	}
	if shared.stop(); t.transfers[key] == shared {
		delete(t.transfers, key)
	}
}

// sendPages sends a full snapshot. Each page is sent in one of a few slots, which
// bounds the CPU time of a mass reconnect and lets all its transfers progress.
func (s *Service) sendPages(ctx context.Context, key transferKey, firstPage int, send func(*pb.GatewayUpdate) error) error {
	if firstPage == 0 {
		s.fullSnapshots.Inc()
	}
	shared := s.transfers.acquireTransfer(key, s.driver.GetApplyLock())
	defer s.transfers.releaseTransfer(key, shared)
	var building sync.WaitGroup
	defer building.Wait()
	for index := firstPage; ; index++ {
		if err := s.pageSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		page, isLast := shared.getPage(index)
		if !isLast && shared.lacksPage(index+1) {
			building.Go(func() { shared.getPage(index + 1) })
		}
		timer := time.AfterFunc(pageSlotTimeout, func() { s.pageSlots.Release(1) })
		err := send(page)
		if timer.Stop() {
			s.pageSlots.Release(1)
		}
		if err != nil || isLast {
			return err
		}
	}
}

// sendDeltas takes encoded updates.
func sendDeltas(updates [][]byte, isBinary bool, send func(*pb.GatewayUpdate) error) error {
	const fragmentBytes = 1 << 20
	for _, data := range updates {
		if len(data) <= schedulercore.MaxUpdateBytes {
			update := wrapEncodedUpdate(data)
			if !isBinary {
				if err := proto.Unmarshal(data, update); err != nil {
					return err
				}
			}
			if err := send(update); err != nil {
				return err
			}
			continue
		}
		for len(data) > 0 {
			fragment := &pb.UpdateFragment{Data: data[:min(len(data), fragmentBytes)], IsLast: len(data) <= fragmentBytes}
			if err := send(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Fragment{Fragment: fragment}}); err != nil {
				return err
			}
			data = data[len(fragment.Data):]
		}
	}
	return nil
}
