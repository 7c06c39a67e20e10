package pki_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// undialedAddress is for tests that make no connection.
const undialedAddress = "scheduler.test:7000"

func TestTokenRoundTrip(t *testing.T) {
	authority := pkitest.New(t, undialedAddress).Authority
	identity := pki.Identity{Role: pki.RolePublisher, Name: "pipeline", Datasets: []string{strings.Repeat("a", 128), "logs"}}
	text, err := authority.CreateToken(identity, 0)
	require.NoError(t, err)
	assert.Regexp(t, `^[A-Za-z0-9._-]+$`, text)
	token, err := authority.VerifyToken(" " + text[:50] + "\r\n" + text[50:] + "\n")
	require.NoError(t, err)
	assert.Equal(t, identity, token.Identity)
	assert.Equal(t, []string{undialedAddress}, token.Schedulers)
	assert.Zero(t, token.ExpiresAt)
	assert.True(t, token.Identity.CanPublish("logs"))
	assert.False(t, token.Identity.CanPublish("other"))

	_, err = pkitest.New(t).Authority.VerifyToken(text)
	assert.ErrorIs(t, err, pki.ErrOtherCluster)
	for length := range len(text) {
		_, err := authority.VerifyToken(text[:length])
		assert.Error(t, err, "length %d", length)
	}
}

func TestTokenSignatureCoversIdentity(t *testing.T) {
	cluster := pkitest.New(t, undialedAddress)
	worker, admin := strings.Split(cluster.CreateToken(pki.RoleWorker, "a"), "."), strings.Split(cluster.CreateToken(pki.RoleAdmin, "a"), ".")
	_, err := cluster.Authority.VerifyToken(admin[0] + "." + admin[1] + "." + worker[2])
	assert.ErrorContains(t, err, "invalid signature")
}

func TestTokenExpires(t *testing.T) {
	otherServer := httptest.NewServer(nil)
	defer otherServer.Close()
	synctest.Test(t, func(t *testing.T) {
		authority := pkitest.New(t, otherServer.Listener.Addr().String()).Authority
		text, err := authority.CreateToken(pkitest.NewIdentity(pki.RoleWorker, "w1"), time.Hour)
		require.NoError(t, err)
		time.Sleep(time.Hour)
		_, err = authority.VerifyToken(text)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		_, err = authority.VerifyToken(text)
		assert.ErrorContains(t, err, "expired at")
	})
}

func TestCreateTokenRefusesInvalidFields(t *testing.T) {
	authority := pkitest.New(t, undialedAddress).Authority
	for message, identity := range map[string]pki.Identity{
		"cannot join with a token": {Role: pki.RoleScheduler, Name: "s4"},
		`unknown role "root"`:      {Role: "root", Name: "a"},
		"needs an operator":        {Role: pki.RoleWorker, Name: "a"},
		"invalid operator name":    {Role: pki.RoleWorker, Name: "a", Operator: "b c"},
		"only a worker":            {Role: pki.RoleGateway, Name: "a", Operator: "b"},
		"has 0 datasets":           {Role: pki.RolePublisher, Name: "a"},
		"invalid dataset name":     {Role: pki.RolePublisher, Name: "a", Datasets: []string{"../b"}},
		"only a publisher":         {Role: pki.RoleWorker, Name: "a", Operator: "b", Datasets: []string{"c"}},
	} {
		_, err := authority.CreateToken(identity, 0)
		assert.ErrorContains(t, err, message)
	}
	for _, name := range []string{"", ".", "..", "-a", "a/b", "a b", "a\n", "é", "<b>", strings.Repeat("a", 65)} {
		_, err := authority.CreateToken(pkitest.NewIdentity(pki.RoleGateway, name), 0)
		assert.ErrorContains(t, err, "invalid node name")
	}
	for _, address := range []string{"host", "host:0", ":1", "host:65536", "https://host:1", "user@host:1"} {
		_, err := authority.CreateToken(pkitest.NewIdentity(pki.RoleGateway, "a"), 0, address)
		assert.ErrorContains(t, err, address)
	}
}

func FuzzVerifyToken(f *testing.F) {
	cluster := pkitest.New(f, undialedAddress)
	f.Add(cluster.CreateToken(pki.RoleWorker, "w1"))
	f.Add("chunksched1..")
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := pki.ParseToken(text); err == nil {
			require.NoError(t, token.Identity.Validate())
			require.NotEmpty(t, token.Schedulers)
		}
		if token, err := cluster.Authority.VerifyToken(text); err == nil {
			require.Equal(t, pkitest.NewIdentity(pki.RoleWorker, "w1"), token.Identity)
		}
	})
}
