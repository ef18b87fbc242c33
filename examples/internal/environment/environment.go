// Package environment connects the Go examples to the cluster that their environment variables name.
package environment

import (
	"cmp"
	"os"
	"strings"

	"github.com/saltmarsh/weir/client"
)

// ConnectToCluster returns a client, which the caller closes.
func ConnectToCluster() (*client.Client, error) {
	var options []client.Option
	if path := os.Getenv("WEIR_CA_CERT"); path != "" {
		options = append(options, client.WithAuthorityFile(path), client.WithToken(os.Getenv("WEIR_TOKEN")))
	}
	return client.New(strings.Split(cmp.Or(os.Getenv("WEIR_SERVERS"), "127.0.0.1:7400"), ","), options...)
}
