package virtual

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
)

// kafkaDialTimeout is needed because franz-go applies none to a custom dialer.
const kafkaDialTimeout = time.Second

// NewKafkaDialer returns a function that connects from the given host, with TLS if the cluster is secure.
func (c *Cluster) NewKafkaDialer(host string) func(ctx context.Context, network, address string) (net.Conn, error) {
	sockets := c.Network.StartProcess(host)
	c.t.Cleanup(sockets.Exit)
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, kafkaDialTimeout)
		defer cancel()
		connection, err := sockets.Dial(ctx, address)
		if err != nil || !c.options.IsSecure {
			return connection, err
		}
		config := c.access.tlsConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
		return tls.Client(connection, config), nil
	}
}

// NewKafkaClient returns a franz-go client on the given host that knows the current nodes.
func (c *Cluster) NewKafkaClient(host string, options ...kgo.Opt) *kgo.Client {
	var addresses []string
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Settings.KafkaAddress)
	}
	defaults := []kgo.Opt{kgo.SeedBrokers(addresses...), kgo.Dialer(c.NewKafkaDialer(host))}
	if c.options.IsSecure {
		defaults = append(defaults, kgo.SASL(plain.Auth{User: "weir", Pass: c.access.adminToken}.AsMechanism()))
	}
	created, err := kgo.NewClient(append(defaults, options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}
