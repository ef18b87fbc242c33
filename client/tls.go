package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc/credentials"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// reloadingCredentials are TLS credentials that read the file of WithAuthorityFile for each handshake.
type reloadingCredentials struct {
	credentials.TransportCredentials
	config *config
}

// ClientHandshake wraps ErrCertificate around a failure that only a change of certificates can end.
func (r reloadingCredentials) ClientHandshake(
	ctx context.Context, authority string, connection net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	tlsConfig, err := r.config.loadTLSConfig()
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	secured, info, err := credentials.NewTLS(tlsConfig).ClientHandshake(ctx, authority, connection)
	if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](err); isUnverified {
		err = fmt.Errorf("%w: %w", ErrCertificate, err)
	}
	return secured, info, err
}

// Clone returns r, which is never modified.
func (r reloadingCredentials) Clone() credentials.TransportCredentials { return r }

// loadTLSConfig returns the configuration of WithTLS with the current content of the file of WithAuthorityFile.
func (c *config) loadTLSConfig() (tlsConfig *tls.Config, err error) {
	tlsConfig = cmp.Or(c.tls.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
	if c.authorityPath != "" {
		tlsConfig.RootCAs, err = pemfile.LoadAuthorities(c.authorityPath)
	}
	return tlsConfig, err
}

// isCertificateFailure compares text, because gRPC keeps only the message of a handshake's error.
func isCertificateFailure(failure *weirv1.Error) bool {
	return strings.Contains(failure.GetMessage(), ErrCertificate.Error())
}
