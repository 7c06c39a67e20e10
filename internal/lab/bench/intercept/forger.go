package intercept

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Forgery is one way to answer a read dishonestly.
type Forgery string

// The forgeries. Those that alter the request send the worker's valid proof of other bytes.
const (
	FlipByte          Forgery = "flip_byte"
	DropFirstRows     Forgery = "drop_first_rows"
	DropMiddleRow     Forgery = "drop_middle_row"
	DropLastRows      Forgery = "drop_last_rows"
	DropAllRows       Forgery = "drop_all_rows"
	ServeOtherVersion Forgery = "serve_other_version"
	Refuse            Forgery = "refuse"
	TruncateBody      Forgery = "truncate_body"
	OmitBody          Forgery = "omit_body"
)

// Forgeries lists every forgery.
var Forgeries = []Forgery{FlipByte, Refuse, DropLastRows, ServeOtherVersion, DropAllRows, DropFirstRows, DropMiddleRow, TruncateBody, OmitBody}

// refusalStatuses has every error status of the worker API, and two that it lacks.
var refusalStatuses = []int{
	http.StatusBadRequest, http.StatusGone, workerapi.StatusNotRows, workerapi.StatusNotHeld, workerapi.StatusCorrupt,
	workerapi.StatusOverloaded, workerapi.StatusNoEngine, http.StatusForbidden, http.StatusServiceUnavailable,
}

const (
	// maxAlteredSize is the part of a body that a forgery holds in memory and alters.
	maxAlteredSize = 1 << 20
	// flipStride is a prime, so that successive flips reach every part of an answer.
	flipStride = 7919
)

// Forger is a proxy in front of one worker. It is honest until SetForgery is called.
type Forger struct {
	interceptor *Interceptor
	listener    net.Listener
	// findOtherVersion returns another version that the worker holds.
	findOtherVersion func(version uint64) uint64
	forgery          atomic.Pointer[Forgery]
}

// StartForger listens on a free loopback port, and forwards to the worker at address.
func (i *Interceptor) StartForger(worker pki.Identity, address string, findOtherVersion func(version uint64) uint64) (*Forger, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(i.ctx, func() { _ = listener.Close() })
	forger := &Forger{interceptor: i, listener: listener, findOtherVersion: findOtherVersion}
	forger.SetForgery("")
	go proxy.AcceptConnections(listener, func(callerSocket net.Conn) {
		go func() {
			defer callerSocket.Close()
			workerSocket, err := new(net.Dialer).DialContext(i.ctx, "tcp", address)
			if err == nil {
				_ = i.serveConnection(callerSocket, workerSocket, worker, forger.answerRequest)
			}
		}()
	})
	return forger, nil
}

// Address returns the host:port that callers connect to.
func (f *Forger) Address() string { return f.listener.Addr().String() }

// SetForgery applies forgery to every read from now on. The empty forgery is honest.
func (f *Forger) SetForgery(forgery Forgery) { f.forgery.Store(&forgery) }

func (f *Forger) answerRequest(_ pki.Identity, request *http.Request, forward forwardFunc) (*http.Response, error) {
	forgery := *f.forgery.Load()
	version, suffix := parseVersionPath(request.URL.Path)
	if forgery == "" || version == 0 || request.Method != http.MethodGet {
		return forward(request)
	}
	ordinal := f.interceptor.countForgery(forgery, isFrame(request))
	switch forgery {
	case Refuse:
		return &http.Response{StatusCode: refusalStatuses[ordinal%len(refusalStatuses)], ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody}, nil
	case ServeOtherVersion:
		request.URL.Path = workerapi.GetVersionPath(f.findOtherVersion(version)) + suffix
		return forward(request)
	case DropFirstRows, DropLastRows, DropAllRows:
		if narrowRange(request, forgery) {
			return forward(request)
		}
	}
	response, err := forward(request)
	if err != nil {
		return nil, err
	}
	return response, alterBody(response, forgery, ordinal)
}

// countForgery returns the number of earlier answers with the forgery, of all workers.
func (i *Interceptor) countForgery(forgery Forgery, isFrame bool) int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isFrame {
		i.forgedFrameCounts[forgery]++
	}
	i.forgedCounts[forgery]++
	return i.forgedCounts[forgery] - 1
}

// GetForgedCounts returns the number of answers that each forgery has altered.
func (i *Interceptor) GetForgedCounts() map[Forgery]int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.forgedCounts)
}

// GetForgedFrameCounts returns the part of GetForgedCounts that was requested in package frames.
func (i *Interceptor) GetForgedFrameCounts() map[Forgery]int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.forgedFrameCounts)
}

// narrowRange returns false for a request whose range is not in its query.
func narrowRange(request *http.Request, forgery Forgery) bool {
	query := request.URL.Query()
	startName, endName := workerapi.FromParameter, workerapi.ToParameter
	if !query.Has(endName) {
		startName, endName = workerapi.StartParameter, workerapi.EndParameter
	}
	start, startErr := strconv.ParseInt(query.Get(startName), 10, 64)
	end, endErr := strconv.ParseInt(query.Get(endName), 10, 64)
	if startErr != nil || endErr != nil {
		return false
	}
	middle := start + (end-start)/2
	switch forgery {
	case DropFirstRows:
		start = middle
	case DropLastRows:
		end = middle
	default:
		// A query starts at a row, and generated rows are several keys apart.
		start, end = start+1, start+2
	}
	query.Set(startName, strconv.FormatInt(start, 10))
	query.Set(endName, strconv.FormatInt(end, 10))
	request.URL.RawQuery = query.Encode()
	return true
}

// alterBody keeps the response well-formed, so that HTTP itself reveals nothing.
func alterBody(response *http.Response, forgery Forgery, ordinal int) error {
	head, err := io.ReadAll(io.LimitReader(response.Body, maxAlteredSize))
	if err != nil || len(head) == 0 {
		return err
	}
	middle, headSize := len(head)/2, len(head)
	switch forgery {
	case FlipByte:
		head[(middle+ordinal*flipStride)%len(head)] ^= 1
	case DropMiddleRow:
		// Blank lines remove the row and keep every offset.
		rowStart := bytes.LastIndexByte(head[:middle], '\n') + 1
		row, _, _ := bytes.Cut(head[rowStart:], []byte("\n"))
		copy(row, bytes.Repeat([]byte("\n"), len(row)))
	case DropFirstRows:
		head = head[middle:]
	case DropLastRows, TruncateBody:
		head = head[:middle]
	default:
		head = nil
	}
	if len(head) < headSize {
		_, err = io.Copy(io.Discard, response.Body)
		response.ContentLength, response.TransferEncoding = int64(len(head)), nil
	}
	response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), response.Body))
	return err
}
