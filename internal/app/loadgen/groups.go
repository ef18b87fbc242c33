package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// groupUnaffected is the group of the logs that have no replica on Config.GroupByNodes.
const groupUnaffected = "other"

func (c *Config) isGroupedByPlacement() bool { return c.GroupByLeader || len(c.GroupByNodes) > 0 }

// assignGroups sets groupNames and each log's groupIndex.
func (r *run) assignGroups(ctx context.Context) error {
	groups := make([]string, len(r.logs))
	copy(groups, r.config.Groups)
	if r.config.isGroupedByPlacement() {
		unaffected := r.listUnaffectedLogs(ctx)
		err := r.forEachLog(ctx, prepareConcurrency, func(ctx context.Context, index int) (err error) {
			groups[index] = groupUnaffected
			if !unaffected[r.logs[index].name] {
				groups[index], err = r.findGroup(ctx, r.logs[index].name)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("group logs: %w", err)
		}
	}
	r.groupNames = slices.Compact(slices.Sorted(slices.Values(groups)))
	for index, group := range groups {
		r.logs[index].groupIndex, _ = slices.BinarySearch(r.groupNames, group)
	}
	return nil
}

// listUnaffectedLogs spares a large cluster most calls of findGroup, each of which asks every replica.
// The result is incomplete if ListLogs fails, as it does without the catalog's leader. findGroup covers the rest.
func (r *run) listUnaffectedLogs(ctx context.Context) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	unaffected := map[string]bool{}
	request := &weirv1.ListLogsRequest{Prefix: cmp.Or(r.config.LogPrefix, DefaultLogPrefix)}
	for hasMore := len(r.config.GroupByNodes) > 0; hasMore; hasMore = request.PageToken != "" {
		page, err := r.client.Admin().ListLogs(ctx, request)
		if err != nil {
			break
		}
		for _, log := range page.Logs {
			unaffected[log.Name] = countCommonNodes(log.Nodes, r.config.GroupByNodes) == 0
		}
		request.PageToken = page.NextPageToken
	}
	return unaffected
}

func (r *run) findGroup(ctx context.Context, log string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	description, err := r.client.Admin().DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: log})
	if err != nil || len(r.config.GroupByNodes) == 0 {
		return description.GetLeader(), err
	}
	return classifyLog(description, r.config.GroupByNodes), nil
}

func countCommonNodes(hosts, nodes []string) (count int) {
	for _, host := range hosts {
		if slices.Contains(nodes, host) {
			count++
		}
	}
	return count
}

// classifyLog names what the loss of nodes means for a log.
func classifyLog(log *weirv1.DescribeLogResponse, nodes []string) string {
	var hosts []string
	for _, replica := range log.Replicas {
		hosts = append(hosts, replica.Node)
	}
	switch affectedCount := countCommonNodes(hosts, nodes); {
	case affectedCount == 0:
		return groupUnaffected
	case 2*affectedCount >= len(hosts):
		return "no-majority"
	case slices.Contains(nodes, log.Leader):
		return "led"
	}
	return "followed"
}
