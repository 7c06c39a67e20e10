package controlstream

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestSilentAddressDoesNotCostItsTimeout(t *testing.T) {
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleWorker} {
		t.Run(string(role), func(t *testing.T) {
			f := newFixture(t, 1)
			f.heartbeatInterval = 5 * time.Second
			silent, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer silent.Close()
			client := f.newClient()
			client.role = role
			ctx, cancel := context.WithTimeout(t.Context(), client.getTimeout(0)*9/10)
			defer cancel()
			connection, err := client.dialAny(ctx, []string{silent.Addr().String(), f.addresses[0]}, func(string, error) {})
			require.NoError(t, err)
			defer connection.Close()
			assert.Equal(t, f.addresses[0], connection.address)
		})
	}
}

func TestStreamMovesToAnAnnouncedAddress(t *testing.T) {
	f := newFixture(t, 2)
	announced := slices.Clone(f.addresses)
	f.addresses = f.addresses[:1]
	f.startWorker()
	accepted := f.establishStream()
	// The first announcement shows that the override names no proxy.
	for _, addresses := range [][]string{f.addresses, announced} {
		require.NoError(t, accepted.Send(&pb.WorkerUpdate{Update: &pb.WorkerUpdate_Schedulers{Schedulers: &pb.SchedulerAddresses{Addresses: addresses}}}))
	}
	sendHeartbeat(t, accepted, 7)
	assert.EqualValues(t, 7, receiveValue(t, f.updates).GetHeartbeat().GetNumber(), "the handler gets no announcement")
	f.stream.Reconnect()
	assert.Equal(t, "s1", f.establishStream().scheduler)
}

func TestDialOrderEndsWithTheLostAndTheReplacedAddress(t *testing.T) {
	configured := []string{"replaced", "lost", "live"}
	order := dialOrder{list: addresslist.New(addresslist.Config{
		Addresses: configured, Stored: addresslist.Record{Configured: configured, Learned: []string{"new", "lost", "live"}},
	})}
	assert.Equal(t, []string{"lost", "replaced"}, order.getAddresses("lost")[2:])
}

func TestNodeNamesItsCopyAtAFallbackAddress(t *testing.T) {
	f, copyIDs := newFixture(t, 1), make(chan string, 1)
	fallback := pkitest.Serve(t, f.schedulers[0].PublicServerTLS(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		copyIDs <- request.Header.Get(addresslist.CopyIDHeader)
		writer.Header().Set(addresslist.Header, "x:1,y:1,"+request.Host)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	client, configured, learned := f.newClient(), []string{"a:1", "b:1", fallback}, []string{"a:1", "b:1", "new:1"}
	client.addresses = addresslist.New(addresslist.Config{
		Addresses: configured, CopyID: "copy", Stored: addresslist.Record{Configured: configured, CopyID: "copy", Learned: learned},
	})
	connection, err := client.dial(t.Context(), fallback)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.usage.GetOwnUsage(t.Context(), nil)
	require.Error(t, err)
	assert.Equal(t, "copy", <-copyIDs)
	assert.Equal(t, learned, client.addresses.GetCurrent(), "only an accepted stream announces addresses")
}
