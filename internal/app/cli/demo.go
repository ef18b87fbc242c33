package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/app/devcluster"
	"github.com/saltmarsh/weir/internal/app/loadgen"
)

const (
	demoNodeCount    = 3
	demoDegradedNode = "n3"
	// demoBacklogLimit is the smallest valid limit, so that replicas reach it within seconds.
	demoBacklogLimit = 2 * config.MiB
	demoFsyncDelay   = 200 * time.Millisecond
	demoApplyRate    = 64 * config.KiB
	demoMinDuration  = 4 * time.Second
	demoRowFormat    = "%6v %9v %7v %9v  | %7v %9v %9v %7v %10v\n"
)

// demo runs load on a temporary cluster while one node is degraded.
type demo struct {
	load  loadgen.Config
	admin weirv1.AdminServiceClient
	// progressOutput is stdout, or stderr with --json.
	progressOutput io.Writer
}

// demoResult is the JSON output of `weir demo`.
type demoResult struct {
	Load            *loadgen.Result `json:"load"`
	VerifiedLogs    uint32          `json:"verified_logs"`
	RestoredRecords uint64          `json:"restored_records"`
}

func newDemoCommand(options *globalOptions) *cobra.Command {
	d := &demo{load: loadgen.Config{Replicas: demoNodeCount, RecordBytes: 1024, Zipf: 0.8, Verify: true}}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Show a temporary cluster serving appends while one of its nodes is degraded",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if d.load.Duration < demoMinDuration {
				return fmt.Errorf("--duration=%v is below the minimum %v", d.load.Duration, demoMinDuration)
			}
			d.progressOutput = command.OutOrStdout()
			if options.json {
				d.progressOutput = command.ErrOrStderr()
			}
			result, err := d.run(command)
			if err != nil || !options.json {
				return err
			}
			return printJSON(command, result)
		},
	}
	command.Flags().IntVar(&d.load.Logs, "logs", 100, "number of logs")
	command.Flags().IntVar(&d.load.Rate, "rate", 5000, "appends per second, over all logs")
	command.Flags().DurationVar(&d.load.Duration, "duration", 20*time.Second, "duration of the load")
	return command
}

func (d *demo) printProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.progressOutput, format, arguments...)
}

func (d *demo) run(command *cobra.Command) (*demoResult, error) {
	ctx := command.Context()
	d.printProgress("Starting %d node processes in a temporary directory, with a backlog limit of %v per replica.\n",
		demoNodeCount, demoBacklogLimit)
	backupDirectory, err := os.MkdirTemp("", "weir-backup-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(backupDirectory)
	cluster, stopCluster, err := startLocalCluster(command, devcluster.Options{
		NodeCount: demoNodeCount, BackupDirectory: backupDirectory,
		NodeArguments: []string{"--fault-injection", "--backlog-limit-bytes=" + demoBacklogLimit.String()},
	})
	if err != nil {
		return nil, err
	}
	stopCluster = sync.OnceFunc(stopCluster)
	defer stopCluster()
	clusterClient, err := client.New(cluster.Addresses())
	if err != nil {
		return nil, err
	}
	defer clusterClient.Close()
	d.admin = clusterClient.Admin()

	d.printProgress("Appending %d records of 1 KiB per second to %d logs. An append is acknowledged once a majority\n"+
		"has synced it to disk, and is missed if that takes more than 2 s.\n\n", d.load.Rate, d.load.Logs)
	load, err := d.runLoad(ctx, clusterClient)
	if err != nil {
		return nil, err
	}
	d.printProgress("\n%d of %d appends acknowledged, %d missed; p50 %.1f ms, p99 %.1f ms, maximum %.1f ms.\n",
		load.Acknowledged, load.Offered, load.CountMissed(), load.P50Ms, load.P99Ms, load.MaxMs)
	d.printProgress("Read back %d acknowledged records: %d lost, %d duplicated, %d misplaced.\n",
		load.Verify.Checked, load.Verify.Lost, load.Verify.Duplicated, load.Verify.Misplaced)
	if err := load.CheckCorrectness(); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	verification, err := d.admin.Verify(ctx, &weirv1.VerifyRequest{})
	if err != nil {
		return nil, err
	}
	if err := checkVerification(verification); err != nil {
		return nil, err
	}
	d.printProgress("The replicas of all %d logs agree, by hashes recomputed from disk.\n", verification.CheckedCount)
	restoredCount, err := d.destroyAndRestore(ctx, command, cluster, stopCluster)
	if err == nil && restoredCount < uint64(load.Acknowledged) {
		err = fmt.Errorf("the restored cluster has %d records, expected at least %d", restoredCount, load.Acknowledged)
	}
	return &demoResult{Load: load, VerifiedLogs: verification.CheckedCount, RestoredRecords: restoredCount}, err
}

// runLoad runs the load. It reports each second from its own goroutine, which never delays the generator.
func (d *demo) runLoad(ctx context.Context, clusterClient *client.Client) (result *loadgen.Result, err error) {
	secondCount := int(d.load.Duration / time.Second)
	intervals := make(chan loadgen.Interval, secondCount+2)
	d.load.OnSecond = func(interval loadgen.Interval) { intervals <- interval }
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(intervals)
		result, err = loadgen.Run(ctx, clusterClient, d.load)
		return err
	})
	group.Go(func() error {
		d.printProgress("%-34s  | %s\n", "  all logs", "node "+demoDegradedNode)
		d.printProgress(demoRowFormat, "second", "appended", "missed", "p99", "leaders", "backlog", "lag", "paused",
			"recovering")
		for interval := range intervals {
			if err := d.reportSecond(ctx, interval, secondCount); err != nil {
				return err
			}
		}
		return nil
	})
	err = group.Wait()
	return result, err
}

// reportSecond prints one row, and starts or ends the fault when its second has come.
func (d *demo) reportSecond(ctx context.Context, interval loadgen.Interval, secondCount int) error {
	ctx, cancel := context.WithTimeout(ctx, defaultCallTimeout)
	defer cancel()
	status, err := d.admin.GetStatus(ctx, &weirv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	elapsedSeconds := interval.Second + 1
	for _, node := range status.Nodes {
		if node.Node.GetName() == demoDegradedNode {
			d.printProgress(demoRowFormat, elapsedSeconds, interval.Acknowledged, interval.CountMissed(), formatMilliseconds(interval.P99Ms),
				node.LeaderCount, formatBytes(node.BacklogBytes), formatBytes(node.LagBytes), node.PausedCount, node.RecoveringCount)
		}
	}
	switch elapsedSeconds {
	case max(1, secondCount/5):
		d.printProgress("-- Degrading %s: every fsync stalls for %v, and apply is limited to %v/s.\n",
			demoDegradedNode, demoFsyncDelay, demoApplyRate)
		_, err = d.admin.SetFaults(ctx, &weirv1.SetFaultsRequest{Node: demoDegradedNode, Faults: &weirv1.Faults{
			FsyncDelayNanos: new(demoFsyncDelay.Nanoseconds()), ApplyBytesPerSecond: new(uint64(demoApplyRate)),
		}})
	case secondCount * 3 / 4:
		for _, problem := range status.Problems {
			d.printProgress("-- weir status: %s\n", problem.Message)
		}
		d.printProgress("-- Clearing the faults: %s catches up under load.\n", demoDegradedNode)
		_, err = d.admin.ClearFaults(ctx, &weirv1.ClearFaultsRequest{Node: demoDegradedNode})
	}
	return err
}
