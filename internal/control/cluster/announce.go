package cluster

import (
	"context"
	"fmt"
	"net"
	"slices"

	"golang.org/x/time/rate"

	"github.com/saltmarsh/weir/internal/control/catalogsync"
	"github.com/saltmarsh/weir/internal/control/membership"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

// lookupTimeout limits the resolution of one name.
const lookupTimeout = 2 * catalogsync.AttemptTimeout

// repeatJoin records this member's attributes and adopts the catalog of the answer. It reaches the cluster
// through the join addresses even if every address in the local copy is outdated.
func (s *session) repeatJoin(ctx context.Context) error {
	admission, err := s.member.RequestJoin(ctx)
	if err != nil {
		return err
	}
	return admission.CopyCatalog(ctx, &s.Fetcher)
}

// checkDuplicate fails if another process runs as this node at its recorded address. The peers would prove each of the
// two old in turn.
func (s *session) checkDuplicate(ctx context.Context) error {
	if err := s.member.CheckAbsent(ctx, s.Catalog().NodeByDisk(s.identity.DiskID), s.config.Address); err != nil {
		return fmt.Errorf("only one copy of a data directory may run: %w", err)
	}
	return nil
}

// announceAttributes repeats the join until the catalog has this node's present zone and addresses.
func (s *session) announceAttributes(ctx context.Context) error {
	self := s.describeSelf()
	logFailure := rate.Sometimes{Interval: membership.JoinLogInterval}
	for {
		if s.catalog.Changed.WaitUntil(ctx, func() bool {
			recorded := s.Catalog().Node(self.ID)
			return recorded != nil && !membership.IsCurrentEntry(recorded, &self)
		}) != nil {
			return nil
		}
		if err := s.checkDuplicate(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		if err := s.repeatJoin(ctx); err != nil && ctx.Err() == nil {
			logFailure.Do(func() {
				s.logger.Warn("cannot record this node's new zone, addresses or memory limit yet", "error", err)
			})
		}
		if !timer.Wait(ctx, 10*catalogsync.RetryDelay) {
			return nil
		}
	}
}

// listJoinAddresses returns Config.Join and the addresses of the catalog's likely leaders.
func (c *Cluster) listJoinAddresses() []string {
	addresses := slices.Clone(c.config.Join)
	if state := c.Catalog(); state.ClusterID != "" {
		for _, id := range c.ListLeaderCandidates() {
			if member := c.lookUpNode(state, id); member != nil && !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return addresses
}

// resolveAddress returns one address for each host that the name in address stands for, because a connection by name
// reaches only the first that accepts. It returns address itself unless there are several.
func (c *Cluster) resolveAddress(ctx context.Context, address string) []string {
	name, port, err := net.SplitHostPort(address)
	if err != nil || c.config.LookupHost == nil {
		return []string{address}
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, err := c.config.LookupHost(ctx, name)
	if err != nil || len(hosts) < 2 {
		return []string{address}
	}
	addresses := make([]string, len(hosts))
	for index, host := range hosts {
		addresses[index] = net.JoinHostPort(host, port)
	}
	return addresses
}
