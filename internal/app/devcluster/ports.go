package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/saltmarsh/weir/internal/app/config"
)

// reserveFreePorts returns the first of portCount consecutive free ports. They lie below the kernel's
// ephemeral range, which begins at 16384 on some systems, so that no outgoing connection takes the port of a node
// that is restarting.
func (c *Cluster) reserveFreePorts(portCount int) (int, error) {
	const lowestPort, portLimit, attemptCount = 8000, 16384, 100
	var err error
	for range attemptCount {
		firstPort := lowestPort + rand.IntN(portLimit-lowestPort-portCount)
		keptCount := len(c.reservations)
		err = c.reservePorts(firstPort, portCount)
		if err == nil {
			return firstPort, nil
		}
		c.releaseReservations(keptCount)
	}
	return 0, fmt.Errorf("no range of %d free ports: %w", portCount, err)
}

// ReserveAddress returns a free loopback address that no Cluster or outgoing connection takes until release is called.
func ReserveAddress() (address string, release func(), err error) {
	var owner Cluster
	port, err := owner.reserveFreePorts(1)
	return config.FormatLoopbackAddress(port), func() { owner.releaseReservations(0) }, err
}

// reservePorts binds the UDP ports with the given numbers until Stop. That leaves the TCP ports to the nodes, and
// keeps another Cluster, in any process, from selecting those of a node that is down.
func (c *Cluster) reservePorts(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		reservation, err := net.ListenPacket("udp", config.FormatLoopbackAddress(port))
		if err != nil {
			return err
		}
		c.reservations = append(c.reservations, reservation)
	}
	return checkPortsFree(firstPort, portCount)
}

func (c *Cluster) releaseReservations(keptCount int) {
	for _, reservation := range c.reservations[keptCount:] {
		_ = reservation.Close()
	}
	c.reservations = c.reservations[:keptCount]
}

func checkPortsFree(firstPort, portCount int) error {
	for port := firstPort; port < firstPort+portCount; port++ {
		listener, err := net.Listen("tcp", config.FormatLoopbackAddress(port))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}
