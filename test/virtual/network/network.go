package network

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Network connects hosts, which exist from the first use of their names.
type Network struct {
	// BaseDelay is the one-way delay without faults. BufferBytes limits the bytes of one direction of a connection
	// that are written and not yet read. Change them only before the first connection.
	BaseDelay   time.Duration
	BufferBytes int

	mutex   sync.Mutex
	random  *rand.Rand
	hosts   map[string]*host
	aliases map[string][]string
	links   map[[2]string]*hop
	// pipes has the pipes of the connections of which at least one end is open.
	pipes map[*pipe]struct{}
}

type host struct {
	name            string
	egress, ingress hop
	listeners       map[string]*listener
	lastPort        int
	isPoweredOff    bool
}

// New returns a network without faults. seed determines jitter and loss.
func New(seed uint64) *Network {
	return &Network{
		BaseDelay:   100 * time.Microsecond,
		BufferBytes: 4 << 20,
		random:      rand.New(rand.NewPCG(seed, 0)),
		hosts:       map[string]*host{},
		aliases:     map[string][]string{},
		links:       map[[2]string]*hop{},
		pipes:       map[*pipe]struct{}{},
	}
}

func (n *Network) getHost(name string) *host {
	const firstEphemeralPort = 32768
	if n.hosts[name] == nil {
		n.hosts[name] = &host{name: name, listeners: map[string]*listener{}, lastPort: firstEphemeralPort}
	}
	return n.hosts[name]
}

func (n *Network) getLink(from, to string) *hop {
	key := [2]string{from, to}
	if n.links[key] == nil {
		n.links[key] = &hop{}
	}
	return n.links[key]
}

func (n *Network) findRoute(from, to *host) route {
	if from == to {
		loopback := &hop{}
		return route{from, to, [3]*hop{loopback, loopback, loopback}}
	}
	return route{from, to, [3]*hop{&from.egress, n.getLink(from.name, to.name), &to.ingress}}
}

// applyChange runs change with the mutex held, and lets every connection react.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for p := range n.pipes {
		p.transmit()
	}
}

// SetLink replaces the conditions of what the host from sends to the host to.
func (n *Network) SetLink(from, to string, conditions Conditions) {
	n.applyChange(func() { *n.getLink(from, to) = hop{Conditions: conditions} })
}

// SetLinks is SetLink for both directions between each host of side and each host of otherSide.
func (n *Network) SetLinks(side, otherSide []string, conditions Conditions) {
	for _, name := range side {
		for _, otherName := range otherSide {
			n.SetLink(name, otherName, conditions)
			n.SetLink(otherName, name, conditions)
		}
	}
}

// SetInterface replaces the conditions of all that a host sends and of all that it receives. They apply in addition to
// those of its links.
func (n *Network) SetInterface(name string, egress, ingress Conditions) {
	n.applyChange(func() {
		n.getHost(name).egress = hop{Conditions: egress}
		n.getHost(name).ingress = hop{Conditions: ingress}
	})
}

// Heal removes the conditions of all links and interfaces.
func (n *Network) Heal() {
	n.applyChange(func() {
		for _, link := range n.links {
			*link = hop{}
		}
		for _, h := range n.hosts {
			h.egress = hop{}
			h.ingress = hop{}
		}
	})
}

// ResetConnections fails both ends of each connection between two hosts with ECONNRESET.
func (n *Network) ResetConnections(name, otherName string) {
	n.applyChange(func() {
		for p := range n.pipes {
			if p.from.name == name && p.to.name == otherName {
				p.queueReset()
				p.reverse.queueReset()
			}
		}
	})
}
