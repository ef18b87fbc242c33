package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

// credentialOptions holds the flags with which a command connects to a secured cluster.
type credentialOptions struct {
	authorityPath        string
	token                string
	tokenPath            string
	certificateDirectory string
}

func (o *credentialOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.authorityPath, "ca-cert", "", "PEM `file` of the cluster's CA; enables TLS (WEIR_CA_CERT)")
	flags.StringVar(&o.token, "token", "",
		"access token; prefer WEIR_TOKEN, which other users cannot see in the process list")
	flags.StringVar(&o.tokenPath, "token-file", "", "`file` that holds the access token (WEIR_TOKEN_FILE)")
	flags.StringVar(&o.certificateDirectory, "certs-dir", "",
		"a node's certificate `directory`, to act with that node's unlimited rights in place of a token")
}

// maskEnvironmentTokens keeps a token in the environment from overriding a credential on the command line.
// Call it before config.ApplyEnvironment, which skips the flags that are marked as changed.
func (o *credentialOptions) maskEnvironmentTokens(flags *pflag.FlagSet) {
	if o.tokenPath != "" || o.certificateDirectory != "" {
		flags.Lookup("token").Changed, flags.Lookup("token-file").Changed = true, true
	}
}

// load enables TLS if any credential is set, so that a token never travels unencrypted.
func (o *credentialOptions) load() (tlsConfig *tls.Config, token string, err error) {
	if *o == (credentialOptions{}) {
		return nil, "", nil
	}
	token, err = o.readToken()
	if err != nil {
		return nil, "", err
	}
	tlsConfig = &tls.Config{MinVersion: tls.VersionTLS12}
	if o.certificateDirectory != "" {
		certificates, err := security.LoadCertificates(o.certificateDirectory)
		if err != nil {
			return nil, "", fmt.Errorf("--certs-dir: %w", err)
		}
		tlsConfig = certificates.NewPeerConfig()
	} else if o.authorityPath != "" {
		tlsConfig.RootCAs, err = pemfile.LoadAuthorities(o.authorityPath)
		if err != nil {
			return nil, "", fmt.Errorf("--ca-cert: %w", err)
		}
	}
	return tlsConfig, token, nil
}

// readToken reads the token file only once, because it may be a pipe.
func (o *credentialOptions) readToken() (string, error) {
	if o.token == "" && o.tokenPath != "" {
		content, err := pemfile.ReadText(o.tokenPath)
		if err != nil {
			// The path is left out, because it may be a secret that was given to the wrong flag.
			return "", fmt.Errorf("--token-file: %w", cmp.Or(errors.Unwrap(err), err))
		}
		o.token = strings.TrimSpace(string(content))
	}
	if strings.ContainsFunc(o.token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", errors.New("the token in --token-file or --token must be one word of printable ASCII characters; give only the word that starts with weir_")
	}
	return o.token, nil
}

// findConnectionHint returns advice for a connection error whose usual cause is a TLS setting or the wrong
// port of a node, or "".
func findConnectionHint(message string) string {
	switch {
	case strings.Contains(message,
		"looked like an HTTP/1.1 header"), strings.Contains(message, "unexpected HTTP status code"),
		strings.Contains(message, "missing selected ALPN property"):
		return " (--servers takes a node's gRPC address, not its http-address or peer-address)"
	case strings.Contains(message, "error reading server preface"):
		return " (if the cluster uses TLS, set --ca-cert and a token; otherwise check that --servers is not a peer-address)"
	case strings.Contains(message,
		"x509: certificate is valid for"), strings.Contains(message, "x509: certificate is not valid for"):
		return " (--servers must use a host that was listed for the node in 'weir certs create')"
	case strings.Contains(message, "does not look like a TLS handshake"):
		return " (the cluster does not use TLS: unset --ca-cert, --token, --token-file, --certs-dir and their WEIR_ variables)"
	case strings.Contains(message, "signed by unknown authority"):
		return " (set --ca-cert to the cluster's ca.crt)"
	}
	return ""
}
