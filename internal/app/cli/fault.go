package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
)

func newFaultCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("fault", "Inject faults into a node that runs with --fault-injection",
		newFaultSetCommand(options), newFaultClearCommand(options), newFaultPowerLossCommand(options))
}

func newFaultSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "set --node NAME [faults]",
		Short: "Inject faults, and keep the node's other faults",
		Long: "Inject faults, and keep the node's other faults. Rates are per second, and a rate of 0 removes the limit.\n" +
			"Disk faults affect the WAL, the log store and snapshots alike.",
		Args: cobra.NoArgs,
	}
	nodeName := addRequiredFlag(command, "node", "name of the node")
	var diskRate, applyRate, networkRate config.ByteSize
	flags := command.Flags()
	fsyncDelay := flags.Duration("fsync-delay", 0, "delay added to every fsync")
	flags.Var(&diskRate, "disk-rate", "limit of the disk's reads and writes together, in bytes per second")
	isDiskFull := flags.Bool("disk-full", false, "fail writes that need more disk space")
	flags.Var(&applyRate, "apply-rate", "limit of apply, in bytes per second")
	applyEntryRate := flags.Uint64("apply-entry-rate", 0, "limit of apply, in entries per second")
	logName := flags.String("log", "", "restrict --apply-rate and --apply-entry-rate to this log")
	clockOffset := flags.Duration("clock-offset", 0, "offset added to the wall clock")
	dropFrom := flags.StringSlice("drop-from", nil, "drop the peer traffic that arrives from these `nodes`")
	dropTo := flags.StringSlice("drop-to", nil, "drop the peer traffic that is sent to these `nodes`")
	networkDelay := flags.Duration("network-delay", 0, "delay added to all that the node sends to clients and peers")
	flags.Var(&networkRate, "network-rate", "limit of the traffic with clients and peers, in bytes per second each way")
	command.MarkFlagsOneRequired("fsync-delay", "disk-rate", "disk-full", "apply-rate", "apply-entry-rate",
		"clock-offset", "drop-from", "drop-to", "network-delay", "network-rate")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		faults := &weirv1.Faults{
			FsyncDelayNanos:       getIfChanged(command, "fsync-delay", fsyncDelay.Nanoseconds()),
			DiskBytesPerSecond:    getIfChanged(command, "disk-rate", uint64(diskRate)),
			DiskFull:              getIfChanged(command, "disk-full", *isDiskFull),
			ApplyBytesPerSecond:   getIfChanged(command, "apply-rate", uint64(applyRate)),
			ApplyEntriesPerSecond: getIfChanged(command, "apply-entry-rate", *applyEntryRate),
			Log:                   *logName,
			ClockOffsetNanos:      getIfChanged(command, "clock-offset", clockOffset.Nanoseconds()),
			DropFrom:              *dropFrom,
			DropTo:                *dropTo,
			NetworkDelayNanos:     getIfChanged(command, "network-delay", networkDelay.Nanoseconds()),
			NetworkBytesPerSecond: getIfChanged(command, "network-rate", uint64(networkRate)),
		}
		if *networkDelay < 0 {
			return fmt.Errorf("--network-delay=%v must not be negative", *networkDelay)
		}
		if *fsyncDelay < 0 {
			return fmt.Errorf("--fsync-delay=%v must not be negative", *fsyncDelay)
		}
		if faults.Log != "" && faults.ApplyBytesPerSecond == nil && faults.ApplyEntriesPerSecond == nil {
			return errors.New("--log needs --apply-rate or --apply-entry-rate")
		}
		if _, err := admin.SetFaults(ctx, &weirv1.SetFaultsRequest{Node: *nodeName, Faults: faults}); err != nil {
			return err
		}
		return options.printMessage(command, map[string]string{"node": *nodeName}, "faults set on %s", *nodeName)
	})
}

func newFaultClearCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "clear --node NAME", Short: "End every fault on a node", Args: cobra.NoArgs}
	nodeName := addRequiredFlag(command, "node", "name of the node")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		request := &weirv1.ClearFaultsRequest{Node: *nodeName}
		if _, err := admin.ClearFaults(ctx, request); err != nil {
			return err
		}
		return options.printMessage(command, request, "faults cleared on %s", *nodeName)
	})
}

func newFaultPowerLossCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "power-loss --node NAME", Short: "Make a node undo its unsynced writes and exit", Args: cobra.NoArgs,
	}
	nodeName := addRequiredFlag(command, "node", "name of the node")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		request := &weirv1.InjectPowerLossRequest{Node: *nodeName}
		if _, err := admin.InjectPowerLoss(ctx, request); err != nil {
			return err
		}
		return options.printMessage(command, request, "%s lost power", *nodeName)
	})
}
