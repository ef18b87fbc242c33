package cli

import (
	"context"
	"fmt"
	"slices"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

// fetchNode returns the node called name, or nil if the current catalog lacks it.
func fetchNode(ctx context.Context, admin weirv1.AdminServiceClient, name string) (*weirv1.Node, error) {
	response, err := admin.ListNodes(ctx, &weirv1.ListNodesRequest{})
	for _, node := range response.GetNodes() {
		if node.Name == name {
			return node, nil
		}
	}
	return nil, err
}

// decommissioning follows the removal of the node called name.
type decommissioning struct {
	name string
	// isUnreachable and hasPendingArchives are from the last status that listed the node.
	isUnreachable, hasPendingArchives bool
}

// updateHealth sets d.isUnreachable and d.hasPendingArchives.
func (d *decommissioning) updateHealth(ctx context.Context, admin weirv1.AdminServiceClient) error {
	status, err := admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
	for _, member := range status.GetNodes() {
		if member.Node.GetName() == d.name {
			d.isUnreachable = !member.Reachable
			d.hasPendingArchives = member.ArchivesPending
		}
	}
	return err
}

// formatArchiveWarning returns the suffix of the command's result for a node that may have been unable to report its
// archives, or else "".
func (d *decommissioning) formatArchiveWarning() string {
	switch {
	case d.isUnreachable:
		return "; it did not answer, so check it for archives before you erase it"
	case d.hasPendingArchives:
		return "; it had records that awaited an archive, so start it again and check it for archives before you erase it"
	}
	return ""
}

// pollProgress is the progressPoll of d.
func (d *decommissioning) pollProgress(ctx context.Context, admin weirv1.AdminServiceClient) (string, error) {
	node, err := fetchNode(ctx, admin, d.name)
	if node == nil {
		return "", err
	}
	if node.State != string(catalog.NodeDecommissioning) {
		return "", fmt.Errorf("%s is %s and a member of the cluster: its decommissioning was cancelled, or it has joined again",
			d.name, node.State)
	}
	if node.ReplicaCount > 0 {
		return fmt.Sprintf("waiting: %s holds %d replicas", d.name, node.ReplicaCount), nil
	}
	if err := d.updateHealth(ctx, admin); err != nil {
		return "", err
	}
	if d.isUnreachable {
		return fmt.Sprintf("waiting: %s does not answer; if it may have archives, it is removed after --repair-after", d.name), nil
	}
	return fmt.Sprintf("waiting: %s may hold a replica of the catalog, or archives; see 'weir archive list'", d.name), nil
}

// pollDrain is the progressPoll for the drain of the node called name.
func pollDrain(ctx context.Context, admin weirv1.AdminServiceClient, name string) (string, error) {
	// Unlike GetStatus, this call fails at a server whose catalog may be outdated.
	node, err := fetchNode(ctx, admin, name)
	switch {
	case err != nil:
		return "", err
	case node == nil:
		return "", nil // The node has been decommissioned.
	case node.State == string(catalog.NodeActive):
		return "", fmt.Errorf("%s is active: its drain was cancelled", name)
	}
	status, err := admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
	if err != nil {
		return "", err
	}
	return describeDrainProgress(status, name), nil
}

// describeDrainProgress returns "" if status shows that other nodes lead all logs with a replica on the node called
// name. The node's LeaderCount is not enough: it is also 0 while the node is unreachable or starting.
func describeDrainProgress(status *weirv1.GetStatusResponse, name string) string {
	index := slices.IndexFunc(status.Nodes, func(node *weirv1.NodeStatus) bool { return node.Node.GetName() == name })
	switch {
	case index < 0 || status.CatalogLeader == "":
		return "waiting: the server's catalog may be outdated"
	case status.Nodes[index].LeaderCount > 0:
		return fmt.Sprintf("waiting: %s leads %d logs", name, status.Nodes[index].LeaderCount)
	}
	for _, log := range status.Logs {
		if log.Health == "unavailable" && slices.Contains(log.Nodes, name) {
			return fmt.Sprintf("waiting: %s may lead log %s, which is unavailable", name, log.Name)
		}
	}
	// status.Logs may be truncated. A server before v0.3.0 reports only the count of the whole cluster.
	unavailableLogCount := status.UnavailableLogCount
	if count := status.Nodes[index].UnavailableLogCount; count != nil {
		unavailableLogCount = *count
	}
	if unavailableLogCount > 0 && int(status.UnavailableLogCount) > len(status.Logs) {
		return fmt.Sprintf("waiting: %s may lead some of %d unavailable logs", name, unavailableLogCount)
	}
	return ""
}
