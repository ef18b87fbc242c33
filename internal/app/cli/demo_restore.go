package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/devcluster"
)

// destroyAndRestore replaces source by a new cluster from its backup, and returns the number of restored records.
func (d *demo) destroyAndRestore(
	ctx context.Context, command *cobra.Command, source *devcluster.Cluster, removeSource func(),
) (recordCount uint64, err error) {
	backup, err := d.admin.VerifyBackup(ctx, &weirv1.VerifyBackupRequest{})
	if err != nil {
		return 0, err
	} else if backup.FailureCount > 0 {
		return 0, fmt.Errorf("the backup of %s is incomplete: %s", backup.Failures[0].Name, backup.Failures[0].Error)
	}
	d.printProgress("\nThe continuous backup has %s. Destroying all nodes and their disks.\n", formatBytes(backup.CheckedBytes))
	removeSource()
	startTime := time.Now()
	target, removeTarget, err := startLocalCluster(command, devcluster.Options{NodeCount: demoNodeCount})
	if err != nil {
		return 0, err
	}
	defer removeTarget()
	targetClient, err := client.New(target.Addresses())
	if err != nil {
		return 0, err
	}
	defer targetClient.Close()
	restored, err := targetClient.Admin().Restore(ctx, &weirv1.RestoreRequest{ObjectStore: source.BackupURL(), Confirm: true})
	if err != nil {
		return 0, err
	}
	for _, log := range restored.Logs {
		recordCount += log.NextOffset - log.FirstOffset
	}
	d.printProgress("After %.1f s, a new cluster has %d logs with %d records from the backup, and takes appends. Removing it.\n",
		time.Since(startTime).Seconds(), restored.LogCount, recordCount)
	return recordCount, nil
}
