package group

// This file handles the groups without members whose topics were all deleted. Clients see none. They are kept while there is room,
// because an undelete brings their offsets back.

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

func (s *Service) isTopicAbsent(topic string) bool { return len(s.config.ListPartitions(topic)) == 0 }

// isAbandoned reports whether g is such a group in the local catalog, which may lack a new topic unless it was just synchronized.
func (s *Service) isAbandoned(g *group) bool {
	return !g.isDead() && len(g.Members) == 0 && len(g.deletions) == 0 &&
		!slices.ContainsFunc(g.listCursorTopics(), func(topic string) bool { return !s.isTopicAbsent(topic) })
}

// confirmAbandonedGroups returns the groups of c that were abandoned before it synchronized the catalog, or none after an error.
// The caller checks each again.
func (s *Service) confirmAbandonedGroups(ctx context.Context, c *coordinator) map[string]bool {
	names := map[string]bool{}
	err := c.runLocked(func() error {
		for name, g := range c.groups {
			if s.isAbandoned(g) {
				names[name] = true
			}
		}
		return nil
	})
	if err != nil || len(names) == 0 || s.synchronizeCatalog(ctx) != nil {
		return nil
	}
	return names
}

// removeAbandonedGroups frees the memory of those of c, and reports whether there were any.
func (s *Service) removeAbandonedGroups(c *coordinator) bool {
	names := s.confirmAbandonedGroups(context.Background(), c)
	var removals errgroup.Group
	removals.SetLimit(maxRequestCursorCalls)
	for name := range names {
		removals.Go(func() error {
			return c.updateGroup(name, func(g *group, _ int) error {
				if s.isAbandoned(g) {
					g.removeOffsetTopics(s.isTopicAbsent)
				}
				return nil
			})
		})
	}
	return removals.Wait() == nil && len(names) > 0
}
