package client

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newSubmitMock sends the idempotency key of each call to keys, and answers after delay.
func newSubmitMock(id uint64, delay time.Duration, keys chan<- string) mockScheduler {
	return mockScheduler{submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
		keys <- request.Change.IdempotencyKey
		time.Sleep(delay)
		return &pb.Change{Id: id}, nil
	}}
}

// newAttemptContext ends before the first attempt's timeout.
func newAttemptContext(t *testing.T, config Config) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), config.AttemptTimeout*9/10)
	t.Cleanup(cancel)
	return ctx
}

func TestSubmitLeavesASilentSchedulerBeforeTheAttemptTimeout(t *testing.T) {
	t.Parallel()
	keys := make(chan string, 100)
	var link atomic.Pointer[proxy.Proxy]
	var callCount atomic.Int32
	// The second call takes effect, and its answer is lost.
	config := serveSchedulers(t, mockScheduler{submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
		if callCount.Add(1) == 2 {
			keys <- request.Change.IdempotencyKey
			link.Load().SetConditions(proxy.Conditions{Partitioned: true})
		}
		return &pb.Change{Id: 1}, nil
	}}, newSubmitMock(2, 0, keys))
	link.Store(startProxy(t, config.Schedulers[0]))
	config.Schedulers[0], config.AttemptTimeout = link.Load().Address(), 15*time.Second
	client := newTestClient(t, config)
	client.lastAttemptAnswered.Store(true)
	for _, expectedID := range []uint64{1, 2} {
		change, err := client.Submit(newAttemptContext(t, config), "blocks", nil, ChangeOptions{})
		require.NoError(t, err)
		require.Equal(t, expectedID, change.Id)
	}
	require.Len(t, keys, 2)
	assert.Equal(t, <-keys, <-keys)
}

func TestSilentAddressesDoNotCostTheirTimeouts(t *testing.T) {
	t.Parallel()
	config := serveSchedulers(t, newSubmitMock(1, 0, make(chan string, 100)))
	for range 2 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { silent.Close() })
		config.Schedulers = append([]string{silent.Addr().String()}, config.Schedulers...)
	}
	config.AttemptTimeout = 15 * time.Second
	_, err := newTestClient(t, config).Submit(newAttemptContext(t, config), "blocks", nil, ChangeOptions{})
	assert.NoError(t, err)
}

func TestSlowCallOnALiveSchedulerIsSentOnce(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 10 * time.Second
	keys := make(chan string, 100)
	// The call outlasts two probes.
	config := serveSchedulers(t, newSubmitMock(1, attemptTimeout/2, keys), newSubmitMock(2, attemptTimeout/2, keys))
	config.AttemptTimeout = attemptTimeout
	_, err := newTestClient(t, config).Submit(t.Context(), "blocks", nil, ChangeOptions{})
	require.NoError(t, err)
	assert.Len(t, keys, 1)
}

func TestOversizedResponseIsNoRefusal(t *testing.T) {
	var callCount atomic.Int32
	config := serveSchedulers(t, mockScheduler{submitChange: func(context.Context, *pb.SubmitChangeRequest) (*pb.Change, error) {
		callCount.Add(1)
		return &pb.Change{Error: strings.Repeat("x", maxResponseBytes)}, nil
	}})
	config.AttemptTimeout = time.Minute
	_, err := newTestClient(t, config).Submit(t.Context(), "blocks", nil, ChangeOptions{})
	assert.ErrorIs(t, err, ErrResponseTooLarge)
	assert.False(t, errors.As(err, new(*RefusalError)), "a RefusalError says that nothing changed")
	assert.EqualValues(t, 1, callCount.Load())
}

func startProxy(t *testing.T, target string) *proxy.Proxy {
	link, err := proxy.Start(target)
	require.NoError(t, err)
	t.Cleanup(link.Close)
	return link
}

// startSlowUplink returns the address of a proxy that sends bytesPerSecond to target.
func startSlowUplink(t *testing.T, target string, bytesPerSecond int64) string {
	const writesPerSecond = 50
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardBytes := func(source net.Conn) {
		defer source.Close()
		destination, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer destination.Close()
		go func() { _, _ = io.Copy(source, destination) }()
		for ; err == nil; time.Sleep(time.Second / writesPerSecond) {
			_, err = io.CopyN(destination, source, bytesPerSecond/writesPerSecond)
		}
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardBytes(connection)
		}
	}()
	return listener.Addr().String()
}

// The transfer outlasts the attempt timeout, and each probe waits behind it.
func TestLargeRequestOnASlowLinkIsSentOnce(t *testing.T) {
	t.Parallel()
	const attemptTimeout, transferSeconds, bytesPerSecond = 10 * time.Second, 11, 200_000
	keys := make(chan string, 100)
	config := serveSchedulers(t, newSubmitMock(1, 0, keys), newSubmitMock(2, 0, keys))
	config.Schedulers[0], config.AttemptTimeout = startSlowUplink(t, config.Schedulers[0], bytesPerSecond), attemptTimeout
	client := newTestClient(t, config)
	client.lastAttemptAnswered.Store(true)
	chunks := []*pb.ChunkSpec{{Url: strings.Repeat("x", transferSeconds*bytesPerSecond)}}
	change, err := client.Submit(t.Context(), "blocks", chunks, ChangeOptions{})
	require.NoError(t, err)
	assert.EqualValues(t, 1, change.Id)
	assert.Len(t, keys, 1)
}
