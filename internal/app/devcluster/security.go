package devcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/server/security"
	"github.com/saltmarsh/weir/internal/sys/pemfile"
)

const (
	certificatesDirectoryName = "certs"
	tokenFileName             = "admin.token"
)

// access holds what a client of the cluster needs. Without Options.Secure both fields are empty.
type access struct {
	tlsConfig *tls.Config
	token     string
}

// ClientOptions returns the options with which a client has admin rights on the cluster.
func (c *Cluster) ClientOptions() []client.Option {
	return []client.Option{client.WithTLS(c.access.tlsConfig), client.WithToken(c.access.token)}
}

// issueCertificates gives nodes new certificates, from the cluster's CA, if the cluster is secure.
func (c *Cluster) issueCertificates(nodes ...*Node) error {
	if !c.options.Secure {
		return nil
	}
	subjects := make([]security.NodeSubject, len(nodes))
	for index, node := range nodes {
		subjects[index] = security.NodeSubject{Name: node.Name, Hosts: []string{"127.0.0.1", "::1", "localhost"}}
	}
	return security.IssueCertificates(filepath.Dir(c.AuthorityPath), subjects, security.DefaultValidity)
}

// prepareTLS issues the certificates of the first nodes, if the cluster is secure.
func (c *Cluster) prepareTLS() error {
	if !c.options.Secure {
		return nil
	}
	c.AuthorityPath = filepath.Join(c.options.Directory, certificatesDirectoryName, security.AuthorityFileName)
	c.TokenPath = filepath.Join(c.options.Directory, tokenFileName)
	if err := c.issueCertificates(c.Nodes...); err != nil {
		return err
	}
	authorities, err := pemfile.LoadAuthorities(c.AuthorityPath)
	c.access.tlsConfig = &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}
	return err
}

// loadToken reads the admin token of a secure cluster. It creates one for a cluster that was founded
// without Options.Secure, or whose token file was deleted.
func (c *Cluster) loadToken(ctx context.Context) error {
	if !c.options.Secure {
		return nil
	}
	content, err := os.ReadFile(c.TokenPath)
	if errors.Is(err, fs.ErrNotExist) {
		var created struct{ Secret string }
		if err := c.runCommand(ctx, &created, "token", "create", fmt.Sprintf("dev-%d", os.Getpid()), "--grant=admin"); err != nil {
			return err
		}
		return c.saveToken(created.Secret)
	}
	c.access.token = strings.TrimSpace(string(content))
	return err
}

func (c *Cluster) saveToken(token string) error {
	if token == "" {
		return nil
	}
	c.access.token = token
	return security.WriteFile(c.TokenPath, []byte(token+"\n"), 0o600)
}

// runCommand runs a weir command with the first node's rights, and decodes its JSON output into result. The
// empty flags override credentials for another cluster in the environment.
func (c *Cluster) runCommand(ctx context.Context, result any, arguments ...string) error {
	command := exec.CommandContext(ctx, c.options.Binary, append(arguments, "--json", "--servers="+strings.Join(c.Addresses(), ","),
		"--certs-dir="+c.Nodes[0].CertificateDirectory, "--ca-cert=", "--token=", "--token-file=")...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("weir %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return json.Unmarshal(output, result)
}
