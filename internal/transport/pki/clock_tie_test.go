package pki

import (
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

// See journal/bugs/slow-clock-accepts-expired-credentials.md.
func TestVerySlowClockWithoutAMajorityRefusesExpiredCredentials(t *testing.T) {
	testenv.ExpectFailure(t, "the expired credentials are accepted")
	authority := newTestAuthority(t, time.Hour)
	server, admin := newSchedulerWithPeers(t, authority, 3*day), issueCredentials(t, authority, adminIdentity)
	assert.Equal(t, http.StatusUnauthorized, getStatusCode(server, admin), "the expired credentials are accepted")
}
