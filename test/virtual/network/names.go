package network

import (
	"context"
	"net"
	"slices"
)

// SetAlias makes name resolve to hosts. As with the standard dialer, a connection to it reaches the first that accepts.
func (n *Network) SetAlias(name string, hosts ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.aliases[name] = hosts
}

// LookupHost returns the hosts of the alias name, or name itself.
func (n *Network) LookupHost(_ context.Context, name string) ([]string, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if hosts := n.aliases[name]; len(hosts) > 0 {
		return slices.Clone(hosts), nil
	}
	return []string{name}, nil
}

// Dial implements socket.Network.
func (p *Process) Dial(ctx context.Context, address string) (connection net.Conn, err error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := p.network.LookupHost(ctx, name)
	for _, hostName := range hosts {
		connection, err = p.dialHost(ctx, hostName, net.JoinHostPort(hostName, port))
		if err == nil {
			break
		}
	}
	return connection, err
}
