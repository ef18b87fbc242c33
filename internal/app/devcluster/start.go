package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func (c *Cluster) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := os.Remove(c.ManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.prepareTLS(); err != nil {
		return err
	}
	if err := c.createBackupKey(); err != nil {
		return err
	}
	for _, node := range c.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if err := c.waitForEndpoint(ctx, "/healthz"); err != nil {
		return err
	}
	isNew, err := c.initializeOnce(ctx)
	if err != nil {
		return err
	}
	if err := c.waitForEndpoint(ctx, "/readyz"); err != nil {
		return err
	}
	if err := c.loadToken(ctx); err != nil {
		return err
	}
	if isNew {
		if err := c.waitForStatus(ctx, c.checkFormation); err != nil {
			return err
		}
	} else {
		// A log that stays unavailable must not keep the others from being served.
		electionContext, cancel := context.WithTimeout(ctx, electionTimeout)
		defer cancel()
		_ = c.waitForStatus(electionContext, checkAvailability)
	}
	return c.writeManifest()
}

func (c *Cluster) waitForStatus(ctx context.Context, checkStatus func(*weirv1.GetStatusResponse) error) error {
	return c.Nodes[0].waitForEndpoint(ctx, "/v1/status", func(body []byte) error {
		var status weirv1.GetStatusResponse
		if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, &status); err != nil {
			return err
		}
		return checkStatus(&status)
	})
}

func checkAvailability(status *weirv1.GetStatusResponse) error {
	if status.UnavailableLogCount > 0 {
		return fmt.Errorf("%d logs are unavailable", status.UnavailableLogCount)
	}
	return nil
}

// checkFormation accepts the status of a new cluster once its catalog has grown from the founding node to
// enough voters to survive the loss of a node.
func (c *Cluster) checkFormation(status *weirv1.GetStatusResponse) error {
	voterCount := 0
	for _, node := range status.Nodes {
		if node.GetNode().GetCatalogVoter() {
			voterCount++
		}
	}
	if status.Health != "healthy" || len(status.Nodes) != len(c.Nodes) || (len(c.Nodes) >= 3 && voterCount < 3) {
		return fmt.Errorf("the cluster is %s with %d nodes and %d catalog voters: %v",
			status.Health, len(status.Nodes), voterCount, status.Problems)
	}
	return nil
}

func (c *Cluster) waitForEndpoint(ctx context.Context, path string) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes {
		group.Go(func() error { return node.waitForEndpoint(ctx, path, nil) })
	}
	return group.Wait()
}

func (c *Cluster) initializeOnce(ctx context.Context) (isNew bool, err error) {
	markerPath := filepath.Join(c.options.Directory, initializedFileName)
	if _, err := os.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var response weirv1.InitClusterResponse
	if err := c.runCommand(ctx, &response, "cluster", "init"); err != nil {
		return false, err
	}
	return true, errors.Join(os.WriteFile(markerPath, nil, 0o644), c.saveToken(response.AdminToken))
}
