package bench

import (
	"context"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func (c *Config) isGroupedByPlacement() bool { return c.GroupByLeader || len(c.GroupByNodes) > 0 }

// findGroup returns the name of the log's group under Config.GroupByLeader or Config.GroupByNodes.
func (r *run) findGroup(ctx context.Context, log string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	description, err := r.client.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
	if err != nil || len(r.config.GroupByNodes) == 0 {
		return description.GetLeader(), err
	}
	return classifyLog(description, r.config.GroupByNodes), nil
}

// classifyLog names what the loss of nodes means for a log.
func classifyLog(log *weirv1.DescribeLogResponse, nodes []string) string {
	affectedCount := 0
	for _, replica := range log.Replicas {
		if slices.Contains(nodes, replica.Node) {
			affectedCount++
		}
	}
	switch {
	case 2*affectedCount >= len(log.Replicas):
		return "no-majority"
	case slices.Contains(nodes, log.Leader):
		return "led"
	case affectedCount > 0:
		return "followed"
	}
	return "other"
}
