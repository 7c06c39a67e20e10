package pki

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestTieOfClocksExpiresTokens(t *testing.T) {
	authority := newTestAuthority(t, 0)
	server := newSchedulerWithPeers(t, authority, 2*time.Hour)
	token, err := authority.CreateToken(workerIdentity, time.Hour, serveClock(t, server, 0))
	require.NoError(t, err)
	_, err = identityService{credentials: server}.Join(t.Context(), &pb.JoinRequest{Token: token})
	assert.ErrorContains(t, err, "expired at")
}

func TestTieOfClocksEndsARunningRequest(t *testing.T) {
	authority := newTestAuthority(t, time.Hour)
	server, admin := newSchedulerWithPeers(t, authority, 2*time.Hour), issueCredentials(t, authority, adminIdentity)
	// By the peer's clock, the lifetime ends in 3 to 5 s.
	admin.installShiftedCertificate(t, authority, time.Hour+3*time.Second)
	require.Equal(t, http.StatusOK, serveRequest(server, admin, func(_ http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), 30*time.Second)
		defer cancel()
		<-ctx.Done()
		assert.ErrorIs(t, context.Cause(ctx), errExpired)
	}).Code)
}

func TestTieWithAFastPeerExpiresNoDefaultCredentials(t *testing.T) {
	for _, offset := range []time.Duration{clockSkew - time.Hour, 1000 * day} {
		authority := newTestAuthority(t, 0)
		server := newSchedulerWithPeers(t, authority, offset)
		for _, identity := range []Identity{adminIdentity, workerIdentity} {
			assert.Equal(t, http.StatusOK, getStatusCode(server, issueCredentials(t, authority, identity)), "offset %s", offset)
		}
		assert.WithinDuration(t, time.Now(), server.clock.getTime(), time.Minute, "the time of issue")
	}
}

func TestClusterTimeNeedsAMajorityOfSchedulers(t *testing.T) {
	otherServer := httptest.NewServer(nil)
	defer otherServer.Close()
	for name, test := range map[string]struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		"slow local clock":           {[]time.Duration{day, day, day}, day},
		"fast local clock":           {[]time.Duration{-day, -day}, -day},
		"one wrong scheduler":        {[]time.Duration{day, 0, 0}, 0},
		"wrong and absent scheduler": {[]time.Duration{day, 0}, 0},
		"only a wrong scheduler":     {[]time.Duration{day}, 0},
		"no scheduler":               {nil, 0},
	} {
		authority := newTestAuthority(t, 0)
		var addresses []string
		for index, offset := range test.offsets {
			scheduler := issueCredentials(t, authority, Identity{Role: RoleScheduler, Name: "abc"[index : index+1]})
			addresses = append(addresses, serveClock(t, scheduler, offset))
		}
		for len(addresses) < 3 {
			addresses = append(addresses, otherServer.Listener.Addr().String())
		}
		assert.WithinDuration(t, time.Now().Add(test.expected), authority.FetchClusterTime(addresses), time.Minute, name)
	}
}

func TestOneSchedulerBehindAllAddressesDecidesNoClusterTime(t *testing.T) {
	authority := newTestAuthority(t, 0)
	scheduler := issueCredentials(t, authority, schedulerIdentity)
	for _, offset := range []time.Duration{-20 * time.Hour, 20 * time.Hour} {
		var addresses []string
		for range 3 {
			addresses = append(addresses, serveClock(t, scheduler, offset))
			assert.WithinDuration(t, time.Now(), authority.FetchClusterTime(addresses), time.Minute, "offset %s at %d addresses", offset, len(addresses))
		}
	}
}

// See journal/bugs/renewal-uses-wrong-clock.md.
func TestSlowLocalClockWithOneAddressDecidesNoClusterTime(t *testing.T) {
	authority := newTestAuthority(t, 0)
	address := serveClock(t, newSchedulerWithPeers(t, authority, 2*time.Hour, 2*time.Hour), 2*time.Hour)
	assert.WithinDuration(t, time.Now().Add(2*time.Hour), authority.FetchClusterTime([]string{address}), time.Minute, "the lifetime starts by the local clock")
}

func TestWrongSchedulerAtTheOnlyAddressAnnouncesTheMedian(t *testing.T) {
	authority := newTestAuthority(t, 0)
	// Its own clock is the local one, and two hours behind its peers'.
	address := serveClock(t, newSchedulerWithPeers(t, authority, 2*time.Hour, 2*time.Hour), 0)
	assert.WithinDuration(t, time.Now().Add(2*time.Hour), authority.FetchClusterTime([]string{address}), time.Minute)
	// With one peer, it cannot tell which clock is wrong.
	address = serveClock(t, newSchedulerWithPeers(t, authority, 2*time.Hour), 0)
	assert.WithinDuration(t, time.Now(), authority.FetchClusterTime([]string{address}), time.Minute)
}

// See journal/bugs/slow-clock-accepts-expired-credentials.md.
func TestVerySlowClockWithoutAMajorityRefusesExpiredCredentials(t *testing.T) {
	testenv.ExpectFailure(t, "the expired credentials are accepted")
	authority := newTestAuthority(t, time.Hour)
	server, admin := newSchedulerWithPeers(t, authority, 3*day), issueCredentials(t, authority, adminIdentity)
	assert.Equal(t, http.StatusUnauthorized, getStatusCode(server, admin), "the expired credentials are accepted")
}
