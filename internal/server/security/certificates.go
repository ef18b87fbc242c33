package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

const (
	// reloadInterval is the time between two reads of the certificate directory. Polling, unlike inotify,
	// also sees a replaced symbolic link, which is how Kubernetes updates a secret.
	reloadInterval = time.Second
	// A certificate that expires within expiryWarningPeriod is reported once per expiryWarningInterval.
	expiryWarningPeriod   = 30 * 24 * time.Hour
	expiryWarningInterval = 24 * time.Hour
)

// Certificates is the content of a node's certificate directory. The TLS configurations that it returns use
// the newest valid content for each handshake. A reload does not affect open connections.
type Certificates struct {
	directory string
	current   atomic.Pointer[certificateSet]
}

// certificateSet is one consistent version of the directory.
type certificateSet struct {
	keyPair     tls.Certificate
	authorities *x509.CertPool
	// expiry is when the last chain from keyPair to one of authorities stops being valid.
	expiry time.Time
}

// LoadCertificates reads a node's certificate directory, and checks that other nodes would accept it.
func LoadCertificates(directory string) (*Certificates, error) {
	certificates := &Certificates{directory: directory}
	_, err := certificates.Reload()
	return certificates, err
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := pemfile.ReadText(certificatePath)
	key, keyErr := pemfile.ReadText(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// Reload reads the directory again. After an error the previous certificates stay in use.
func (c *Certificates) Reload() (hasChanged bool, err error) {
	loaded, err := readCertificateSet(c.directory)
	if err != nil {
		return false, fmt.Errorf("certificate directory %s: %w", c.directory, err)
	}
	previous := c.current.Swap(loaded)
	return previous == nil || !previous.authorities.Equal(loaded.authorities) ||
		!slices.EqualFunc(previous.keyPair.Certificate, loaded.keyPair.Certificate, bytes.Equal), nil
}

func readCertificateSet(directory string) (set *certificateSet, err error) {
	set = &certificateSet{}
	set.authorities, err = pemfile.LoadAuthorities(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	set.keyPair, err = loadKeyPair(filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName))
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(bytes.Join(set.keyPair.Certificate, nil))
	if err != nil {
		return nil, err
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		verifiedChains, err := set.verifyNode(chain, usage)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", CertificateFileName, err)
		}
		set.expiry = computeExpiry(verifiedChains)
	}
	return set, nil
}

// computeExpiry returns the time from which each of chains has an expired certificate.
func computeExpiry(chains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// verifyNode checks that chain, whose first element is the leaf, is a node's certificate. It returns the
// chains from that leaf to an authority.
func (s *certificateSet) verifyNode(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("no certificate was presented")
	}
	options := x509.VerifyOptions{
		Roots: s.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	verifiedChains, err := chain[0].Verify(options)
	if err != nil {
		return nil, err
	}
	if !isNodeCertificate(chain[0]) {
		return nil, fmt.Errorf("certificate %q is not a node's: it lacks OU=%s", chain[0].Subject, NodeOrganizationalUnit)
	}
	return verifiedChains, nil
}

func isNodeCertificate(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, NodeOrganizationalUnit)
}

// Watch reloads the directory whenever it changes, and warns of expiry, until ctx ends.
func (c *Certificates) Watch(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	var lastWarningTime time.Time
	for failureCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		hasChanged, err := c.Reload()
		if err == nil {
			failureCount = 0
		} else {
			failureCount++
			if failureCount%60 == 2 { // One failure is normal: the files are replaced one by one.
				logger.Warn("keeping the previous certificates", "error", err)
			}
		}
		if hasChanged {
			logger.Info("reloaded the certificates", "expiry", c.Expiry())
		}
		if time.Until(c.Expiry()) < expiryWarningPeriod && time.Since(lastWarningTime) > expiryWarningInterval {
			logger.Warn("the node's certificate or its CA expires soon; renew that one with 'weir certs'",
				"expiry", c.Expiry(), "certificate_expiry", c.current.Load().keyPair.Leaf.NotAfter)
			lastWarningTime = time.Now()
		}
	}
}

// Expiry returns the time at which the certificate in use expires, or the CA that has signed it.
func (c *Certificates) Expiry() time.Time { return c.current.Load().expiry }

// NewHTTPConfig returns the configuration of the HTTP listener, which accepts no client certificate.
func (c *Certificates) NewHTTPConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current.Load().keyPair, nil },
	}
}

// NewGRPCConfig returns the configuration of the gRPC listener, which serves clients and nodes.
func (c *Certificates) NewGRPCConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		set := c.current.Load()
		return &tls.Config{
			MinVersion: tls.VersionTLS12, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{set.keyPair},
			ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: set.authorities, SessionTicketsDisabled: true,
		}, nil
	}}
}

// NewPeerConfig returns the configuration for either end of a connection between two nodes. Each end
// requires a node's certificate of the other. Host names are not compared: every node has the same rights,
// and the protocols above check node IDs.
func (c *Certificates) NewPeerConfig() *tls.Config {
	requireNode := func(usage x509.ExtKeyUsage) func(tls.ConnectionState) error {
		return func(state tls.ConnectionState) error {
			if _, err := c.current.Load().verifyNode(state.PeerCertificates, usage); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		}
	}
	listening := c.NewHTTPConfig()
	listening.MinVersion = tls.VersionTLS13
	listening.SessionTicketsDisabled = true
	listening.ClientAuth, listening.VerifyConnection = tls.RequireAnyClientCert, requireNode(x509.ExtKeyUsageClientAuth)
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the built-in verification, whose RootCAs cannot be reloaded.
		InsecureSkipVerify:   true,
		VerifyConnection:     requireNode(x509.ExtKeyUsageServerAuth),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current.Load().keyPair, nil },
		GetConfigForClient:   func(*tls.ClientHelloInfo) (*tls.Config, error) { return listening, nil },
	}
}
