package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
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
