package kafka

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/server/security"
)

const plainMechanism = "PLAIN"

// session is the identity of a connection.
type session struct {
	clientAddress net.Addr
	clientHost    string
	// caller has no rights until isAuthenticated.
	caller security.Caller
	// token is empty in a cluster without authentication.
	token                         string
	hasMechanism, isAuthenticated bool
	// hasFailed means that the connection reads no further request, and ends after the pending responses.
	hasFailed bool
	// deferredError is why the token could not be checked or admitted. It closes the connection at the next request, and
	// isAuthenticated stays false.
	deferredError error
}

// addToken returns the context for a call of the gateway's services with the session's rights.
func (s *session) addToken(ctx context.Context) context.Context {
	return security.AddToken(ctx, s.token)
}

// authenticate handles a SaslHandshake or SaslAuthenticate request.
func (c *connection) authenticate(ctx context.Context, request kmsg.Request, body []byte) (kmsg.Response, error) {
	if len(body) > smallFrameBytes {
		return nil, fmt.Errorf("a SASL request has %d bytes, the limit is %d", len(body), smallFrameBytes)
	}
	if err := request.ReadFrom(body); err != nil {
		return nil, err
	}
	if handshake, isHandshake := request.(*kmsg.SASLHandshakeRequest); isHandshake {
		return c.session.selectMechanism(handshake), nil
	}
	err := c.verifyCredentials(ctx, request.(*kmsg.SASLAuthenticateRequest).SASLAuthBytes)
	if weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE {
		// Clients do not retry after a refusal, and KafkaJS takes a disconnection during this request for one.
		c.session.deferredError = err
		return &kmsg.SASLAuthenticateResponse{}, nil
	}
	c.session.hasFailed = err != nil
	return &kmsg.SASLAuthenticateResponse{ErrorCode: convertError(err), ErrorMessage: describeError(err)}, nil
}

func (s *session) selectMechanism(request *kmsg.SASLHandshakeRequest) *kmsg.SASLHandshakeResponse {
	response := &kmsg.SASLHandshakeResponse{SupportedMechanisms: []string{plainMechanism}}
	switch {
	case s.isAuthenticated || s.hasMechanism:
		response.ErrorCode = kerr.IllegalSaslState.Code
	case request.Version == 0:
		// librdkafka requires that ApiVersions lists this version, and then uses the next.
		response.ErrorCode = kerr.UnsupportedVersion.Code
	case request.Mechanism != plainMechanism:
		response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	}
	s.hasMechanism = true
	s.hasFailed = response.ErrorCode != 0
	return response
}

// verifyCredentials takes the password of a PLAIN message (RFC 4616) as the token, and ignores the user name.
func (c *connection) verifyCredentials(ctx context.Context, message []byte) error {
	if !c.session.hasMechanism || c.session.isAuthenticated {
		return kerr.IllegalSaslState
	}
	fields := strings.Split(string(message), "\x00")
	if len(fields) != 3 || strings.TrimSpace(fields[2]) == "" {
		return fmt.Errorf("the PLAIN message needs a token as its password: %w", kerr.SaslAuthenticationFailed)
	}
	token := strings.TrimSpace(fields[2])
	caller, err := c.server.config.Gateway.Guard.AuthenticateSecret(ctx, token)
	if err != nil {
		return err
	}
	if err := c.socket.AdmitClient(caller); err != nil {
		return err
	}
	c.session.caller = caller
	c.session.token = token
	c.session.isAuthenticated = true
	return c.socket.SetReadDeadline(time.Time{})
}
