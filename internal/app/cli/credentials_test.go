package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/saltmarsh/weir/internal/server/security"
)

func TestConnectionHintNamesTheLikelyCause(t *testing.T) {
	t.Parallel()
	for message, expected := range map[string]string{
		"error reading server preface: frame too large, note that the frame header looked like an HTTP/1.1 header": "gRPC address",
		"unexpected HTTP status code received from server: 404 (Not Found)":                                        "gRPC address",
		"cannot check peer: missing selected ALPN property":                                                        "gRPC address",
		"error reading server preface: EOF":                                                                        "--ca-cert",
		"x509: certificate is not valid for any names, but wanted to match localhost":                              "weir certs create",
	} {
		require.Contains(t, findConnectionHint(message), expected, message)
	}
	require.Empty(t, findConnectionHint(`log not found: "payments"`))
}

func TestCredentialFilesAsWindowsEditorsSaveThem(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.IssueCertificates(directory, []security.NodeSubject{
		{Name: "n1", Hosts: []string{"127.0.0.1"}},
	}, time.Hour))
	directory = filepath.Join(directory, "n1")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte("weir_secret\n"), 0o600))
	for _, name := range []string{
		"token", security.AuthorityFileName, security.CertificateFileName, security.KeyFileName,
	} {
		path := filepath.Join(directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t,
			os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	}
	options := credentialOptions{certificateDirectory: directory, tokenPath: filepath.Join(directory, "token")}
	_, token, err := options.load()
	require.NoError(t, err)
	require.Equal(t, "weir_secret", token)
}
