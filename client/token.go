package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// WithToken sends token as a bearer token with every call. Without TLS, it travels unencrypted.
// New rejects a token that contains whitespace, such as the final newline of a token file.
func WithToken(token string) Option {
	return func(c *config) {
		c.token = &tokenSource{}
		c.token.latest.Store(&token)
	}
}

// WithTokenFile is WithToken for the token in the file at path, which is read again for each call and stream. Once a node
// refuses a token that the file no longer has, appends and readers continue with the new one. While the file is
// missing, empty or malformed, the client keeps its last token. New fails for such a file.
func WithTokenFile(path string) Option {
	return func(c *config) { c.token = &tokenSource{path: path} }
}

// tokenSource implements credentials.PerRPCCredentials. A nil one has no token.
type tokenSource struct {
	// path is empty for a fixed token.
	path string
	// latest is not nil after validate.
	latest atomic.Pointer[string]
}

func checkToken(token string) error {
	if strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return errors.New("the token must be printable ASCII without whitespace; WithTokenFile reads a token file")
	}
	return nil
}

func (s *tokenSource) validate() error {
	switch {
	case s == nil:
		return nil
	case s.path == "" && s.latest.Load() != nil:
		return checkToken(*s.latest.Load())
	default:
		return s.readFile()
	}
}

func (s *tokenSource) readFile() error {
	content, err := pemfile.ReadText(s.path)
	if err != nil {
		// The path is left out, because it may be a secret that was given to the wrong option.
		return fmt.Errorf("token file: %w", cmp.Or(errors.Unwrap(err), err))
	}
	token := strings.TrimSpace(string(content))
	if token == "" || checkToken(token) != nil {
		return errors.New("the token file must hold one word of printable ASCII characters")
	}
	s.latest.Store(&token)
	return nil
}

// loadToken returns "" without a token.
func (s *tokenSource) loadToken() string {
	if s == nil {
		return ""
	}
	if s.path != "" {
		_ = s.readFile() // Another program may be rewriting the file.
	}
	return *s.latest.Load()
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (s *tokenSource) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + s.loadToken()}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*tokenSource) RequireTransportSecurity() bool { return false }

var errReplacedToken = weirv1.Errorf(weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the stream's token was refused, and the file has another")

// convertRefusal returns failure, which may be nil, or errReplacedToken if it refuses usedToken and a new session would
// have another.
func (s *tokenSource) convertRefusal(failure *weirv1.Error, usedToken string) *weirv1.Error {
	code := failure.GetCode()
	isRefusal := code == weirv1.ErrorCode_ERROR_CODE_UNAUTHENTICATED || code == weirv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	if isRefusal && s.loadToken() != usedToken {
		return errReplacedToken
	}
	return failure
}
