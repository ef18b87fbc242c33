package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/saltmarsh/weir/internal/control/catalog"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// The files of a node's certificate directory. They have the names of a Kubernetes TLS secret.
const (
	AuthorityFileName   = "ca.crt"
	CertificateFileName = "tls.crt"
	KeyFileName         = "tls.key"
)

// AuthorityKeyFileName is the CA's private key. It signs certificates, and no node needs it.
const AuthorityKeyFileName = "ca.key"

// NodeOrganizationalUnit marks a node's certificate. Other certificates of the same CA grant nothing.
const NodeOrganizationalUnit = "weir-node"

// DefaultValidity is the default lifetime of a node's certificate.
const DefaultValidity = 2 * 365 * 24 * time.Hour

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance makes a new certificate valid on a machine whose clock is behind.
	clockSkewAllowance = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// NodeSubject is the subject of one node's certificate.
type NodeSubject struct {
	Name string
	// Hosts are the DNS names and IP addresses by which clients reach the node.
	Hosts []string
}

func (s NodeSubject) validate() error {
	if len(s.Hosts) == 0 {
		return fmt.Errorf("node %q has no host", s.Name)
	}
	for _, host := range s.Hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("node %q: host %q is not a DNS name or an IP address without a port", s.Name, host)
		}
	}
	return catalog.ValidateName("node", s.Name)
}

// IssueCertificates writes a certificate directory for each node, at outputDirectory/NAME, and replaces the
// files that are there. It signs with the CA in outputDirectory, which it creates if there is none.
func IssueCertificates(outputDirectory string, nodes []NodeSubject, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("validity=%v must be positive", validity)
	}
	for _, node := range nodes {
		if err := node.validate(); err != nil {
			return err
		}
	}
	authority, err := loadOrCreateAuthority(outputDirectory)
	if err != nil {
		return err
	}
	// The file may list more CAs than the signing one, during a change of CA.
	trustedAuthorities, err := pemfile.ReadText(filepath.Join(outputDirectory, AuthorityFileName))
	if err != nil {
		return err
	}
	for _, node := range nodes {
		directory := filepath.Join(outputDirectory, node.Name)
		err := writeKeyPair(filepath.Join(directory, CertificateFileName), filepath.Join(directory, KeyFileName),
			newNodeTemplate(node), validity, &authority)
		if err == nil {
			err = WriteFile(filepath.Join(directory, AuthorityFileName), trustedAuthorities, 0o644)
		}
		if err != nil {
			return fmt.Errorf("issue the certificate of node %s: %w", node.Name, err)
		}
	}
	return nil
}

func newNodeTemplate(node NodeSubject) *x509.Certificate {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{NodeOrganizationalUnit}},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, host := range node.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// loadOrCreateAuthority never replaces a CA of which either file exists.
func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	certificatePath := filepath.Join(directory, AuthorityFileName)
	keyPath := filepath.Join(directory, AuthorityKeyFileName)
	_, certificateErr := os.Stat(certificatePath)
	_, keyErr := os.Stat(keyPath)
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		template := &x509.Certificate{
			// The random suffix tells two CAs apart while both are trusted.
			Subject:  pkix.Name{CommonName: "weir CA " + rand.Text()[:8]},
			KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
			IsCA:     true, MaxPathLenZero: true, BasicConstraintsValid: true,
		}
		if err := writeKeyPair(certificatePath, keyPath, template, authorityValidity, nil); err != nil {
			return tls.Certificate{}, fmt.Errorf("create the CA: %w", err)
		}
	}
	authority, err := loadKeyPair(certificatePath, keyPath)
	if err != nil {
		return authority, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	return authority, nil
}

// writeKeyPair writes a new key and its certificate. With a nil issuer the certificate is self-signed.
func writeKeyPair(
	certificatePath, keyPath string, template *x509.Certificate, validity time.Duration, issuer *tls.Certificate,
) error {
	// P-256 and not Ed25519, which browsers and BoringSSL clients refuse in certificates.
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(validity)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o644)
}
