package security

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testSubjects = []NodeSubject{{Name: "n1", Hosts: []string{"n1.example", "10.0.0.1"}}}

// issueTestCertificates returns the certificates of node n1, under the CA in outputDirectory.
func issueTestCertificates(t *testing.T, outputDirectory string) *Certificates {
	require.NoError(t, IssueCertificates(outputDirectory, testSubjects, time.Hour))
	certificates, err := LoadCertificates(filepath.Join(outputDirectory, "n1"))
	require.NoError(t, err)
	return certificates
}

// runHandshake returns the errors of both ends of a loopback connection.
func runHandshake(t *testing.T, dialing, listening *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", listening)
	require.NoError(t, err)
	defer listener.Close()
	acceptResult := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			err = connection.(*tls.Conn).Handshake()
			_ = connection.Close()
		}
		acceptResult <- err
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	return errors.Join(tls.Client(socket, dialing).Handshake(), <-acceptResult)
}

func TestIssuingAgainKeepsTheCA(t *testing.T) {
	directory := t.TempDir()
	first := issueTestCertificates(t, directory)
	second := issueTestCertificates(t, directory)
	require.NoError(t, runHandshake(t, first.NewPeerConfig(), second.NewPeerConfig()))
	for _, expectedChange := range []bool{true, false} {
		hasChanged, err := first.Reload()
		require.NoError(t, err)
		require.Equal(t, expectedChange, hasChanged)
	}
	for _, host := range testSubjects[0].Hosts {
		require.NoError(t, first.current.Load().keyPair.Leaf.VerifyHostname(host))
	}
	for _, path := range []string{AuthorityKeyFileName, filepath.Join("n1", KeyFileName)} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityKeyFileName)))
	require.ErrorContains(t, IssueCertificates(directory, testSubjects, time.Hour), AuthorityKeyFileName)
}

func TestInvalidSubjectsWriteNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "certs")
	for _, subject := range []NodeSubject{
		{"../n1", []string{"a"}}, {"n1", nil}, {"n1", []string{""}}, {"n1", []string{"a:7400"}},
	} {
		require.Error(t, IssueCertificates(directory, []NodeSubject{subject}, time.Hour), "subject=%v", subject)
	}
	require.Error(t, IssueCertificates(directory, testSubjects, 0))
	require.NoDirExists(t, directory)
}

func TestExpiredCertificateIsNotLoaded(t *testing.T) {
	directory := t.TempDir()
	running := issueTestCertificates(t, directory)
	expectedExpiry := running.Expiry()
	require.NoError(t, IssueCertificates(directory, testSubjects, time.Nanosecond))
	_, err := running.Reload()
	require.ErrorContains(t, err, "expired")
	require.Equal(t, expectedExpiry, running.Expiry())
}

func TestExpiryIsThatOfAnEarlierCA(t *testing.T) {
	directory := t.TempDir()
	running := issueTestCertificates(t, directory)
	require.WithinDuration(t, time.Now().Add(time.Hour), running.Expiry(), time.Minute)
	require.NoError(t, IssueCertificates(directory, testSubjects, 2*authorityValidity))
	_, err := running.Reload()
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(authorityValidity), running.Expiry(), time.Hour)
}

func TestDialingNodeVerifiesTheListener(t *testing.T) {
	node := issueTestCertificates(t, t.TempDir())
	other := issueTestCertificates(t, t.TempDir())
	// The HTTP configuration accepts any caller, so only the dialing end can refuse.
	require.ErrorContains(t, runHandshake(t, node.NewPeerConfig(), other.NewHTTPConfig()), "unknown authority")
}

func TestNodesOfTwoTrustedCAsConnect(t *testing.T) {
	nodes := []*Certificates{issueTestCertificates(t, t.TempDir()), issueTestCertificates(t, t.TempDir())}
	configs := []*tls.Config{nodes[0].NewPeerConfig(), nodes[1].NewPeerConfig()}
	require.Error(t, runHandshake(t, configs[0], configs[1]))
	var bundle []byte
	for _, node := range nodes {
		authority, err := os.ReadFile(filepath.Join(node.directory, AuthorityFileName))
		require.NoError(t, err)
		bundle = append(bundle, authority...)
	}
	for _, node := range nodes {
		require.NoError(t, WriteFile(filepath.Join(node.directory, AuthorityFileName), bundle, 0o644))
		_, err := node.Reload()
		require.NoError(t, err)
	}
	require.NoError(t, runHandshake(t, configs[0], configs[1]))
}
