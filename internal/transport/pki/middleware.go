package pki

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
)

type identityKey struct{}

// GetIdentity returns the client's identity from the context of a request that
// passed Require.
func GetIdentity(ctx context.Context) (Identity, bool) {
	request, ok := ctx.Value(identityKey{}).(*activeRequest)
	if !ok {
		return Identity{}, false
	}
	return request.identity, true
}

// Require passes a request to next only if Authorize accepts its client, and
// aborts it if the client is revoked or expires meanwhile. A refusal is a Connect error for
// an RPC, and otherwise 401 or 403 with a plain-text body.
func (c *Credentials) Require(next http.Handler, roles ...Role) http.Handler {
	errorWriter := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := c.Authorize(request.TLS, roles...)
		if err != nil {
			writeRefusal(errorWriter, writer, request, err)
			return
		}
		ctx, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		active := &activeRequest{identity: identity, certificate: request.TLS.VerifiedChains[0][0], writer: writer, cancel: cancel}
		c.requests.add(active, &c.clock)
		defer c.requests.remove(active)
		// A revocation between Authorize and add has not seen this request.
		if err := c.CheckRevocation(identity); err != nil {
			writeRefusal(errorWriter, writer, request, err)
			return
		}
		if identity.Role.isClient() && isRenewalDue(active.certificate) {
			// A connection keeps the certificate of its handshake.
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, identityKey{}, active)))
	})
}

func writeRefusal(errorWriter *connecthttp.ErrorWriter, writer http.ResponseWriter, request *http.Request, err error) {
	code, status := connect.CodePermissionDenied, http.StatusForbidden
	isExpired := errors.Is(err, errExpired)
	if isExpired || errors.Is(err, errNoCertificate) {
		code, status = connect.CodeUnauthenticated, http.StatusUnauthorized
	}
	if request.ProtoMajor == 1 || isExpired {
		// Otherwise net/http would wait for the body before it responds, or the client would reuse the certificate.
		writer.Header().Set("Connection", "close")
	}
	if request.Method == http.MethodPost && errorWriter.IsSupported(request) {
		_ = errorWriter.Write(writer, request, connect.NewError(code, err.Error()))
		return
	}
	http.Error(writer, err.Error(), status)
}
