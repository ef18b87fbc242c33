package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/internal/app/config"
	"github.com/saltmarsh/weir/internal/control/catalog"
)

func newLogCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("log", "Manage logs",
		newLogCreateCommand(options),
		newLogDeleteCommand(options),
		newLogUndeleteCommand(options),
		newLogListCommand(options),
		newLogDescribeCommand(options),
		newLogUpdateCommand(options),
		newLogMoveCommand(options),
		newLogTransferLeaderCommand(options),
		newLogRecoverCommand(options),
	)
}

// logFlags holds the settings that `log create` and `log update` share.
type logFlags struct {
	replicaCount      int
	retentionBytes    config.ByteSize
	retentionAge      time.Duration
	idempotencyWindow time.Duration
	usesLogAppendTime bool
	isProtected       bool
	leaderZone        string
}

func (f *logFlags) register(command *cobra.Command, defaultReplicaCount int) {
	flags := command.Flags()
	flags.IntVar(&f.replicaCount, "replicas", defaultReplicaCount, "number of replicas: 1, 3 or 5")
	flags.Var(&f.retentionBytes, "retention-bytes", "delete the oldest records beyond this size; 0 keeps all")
	flags.DurationVar(&f.retentionAge, "retention-age", 0, "delete records older than this, such as 90d; 0 keeps all")
	flags.DurationVar(&f.idempotencyWindow, "idempotency-window", 0,
		"time for which the log remembers an idempotency key; 0 selects 24h")
	flags.BoolVar(&f.usesLogAppendTime, "kafka-log-append-time", false,
		"discard the timestamps of Kafka producers, so that consumers see the time of the append")
	flags.BoolVar(&f.isProtected, "protected", false, "refuse the deletion of the log or its records, a lower retention, and a change to one replica")
	flags.StringVar(&f.leaderZone, "leader-zone", "", "zone whose replicas lead the log whenever one is healthy; empty for any")
}

func (f *logFlags) buildSettings() (*weirv1.LogSettings, error) {
	if f.retentionAge < 0 || f.idempotencyWindow < 0 {
		return nil, fmt.Errorf("--retention-age=%v and --idempotency-window=%v must not be negative",
			f.retentionAge, f.idempotencyWindow)
	}
	roundUpToMilliseconds := func(duration time.Duration) uint64 {
		return (uint64(duration) + uint64(time.Millisecond) - 1) / uint64(time.Millisecond)
	}
	return &weirv1.LogSettings{
		RetentionBytes:      uint64(f.retentionBytes),
		RetentionMs:         roundUpToMilliseconds(f.retentionAge),
		IdempotencyWindowMs: roundUpToMilliseconds(f.idempotencyWindow),
		KafkaLogAppendTime:  f.usesLogAppendTime,
		LeaderZone:          f.leaderZone,
		Protected:           f.isProtected,
	}, nil
}

func newLogCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "create NAME...", Short: "Create logs", Args: cobra.MinimumNArgs(1)}
	var flags logFlags
	flags.register(command, 3)
	ifAbsent := command.Flags().Bool("if-absent", false, "skip names that exist instead of failing")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, names []string) error {
		settings, err := flags.buildSettings()
		err = errors.Join(err, catalog.ValidateReplicaCount(flags.replicaCount))
		if err != nil {
			return err
		}
		response, err := admin.CreateLogs(ctx, &weirv1.CreateLogsRequest{
			Names: names, ReplicaCount: uint32(flags.replicaCount), Settings: settings, IfAbsent: *ifAbsent,
		})
		if err != nil {
			return err
		}
		return options.printMessage(command, response, "created %s",
			formatCreatedLogs(names, int(response.CreatedCount)))
	})
}

func formatCreatedLogs(names []string, createdCount int) string {
	if len(names) == 1 && createdCount == 1 {
		return "log " + names[0]
	}
	return fmt.Sprintf("%d of %d logs", createdCount, len(names))
}

func newLogDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME --yes", Short: "Delete a log and all of its records", Args: cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	skipsUpload := command.Flags().Bool("skip-upload", false, "do not wait for the object store, so that undelete may lack the last records")
	isForced := command.Flags().Bool("force", false, "delete the log even if unreachable replicas could still serve it, and keep its records as archives")
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		name := arguments[0]
		if !*isConfirmed {
			return fmt.Errorf("deleting log %q destroys its records: repeat the command with --yes to confirm", name)
		}
		log, err := admin.DescribeLog(ctx, &weirv1.DescribeLogRequest{Name: name})
		if err != nil {
			return err
		}
		_, err = admin.DeleteLog(ctx, &weirv1.DeleteLogRequest{Name: name, LogId: log.Id, Force: *isForced, SkipUpload: *skipsUpload})
		if log.CatalogUnconfirmed && weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_NOT_FOUND {
			return fmt.Errorf("log %q was not deleted: the server reported the outdated log_id=%d; repeat the command", name, log.Id)
		}
		if err != nil {
			return err
		}
		return options.printMessage(command, map[string]string{"deleted": name}, "deleted log %s", name)
	})
}

func newLogListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List logs", Args: cobra.NoArgs}
	prefix := command.Flags().String("prefix", "", "list only names that start with this")
	includesSizes := command.Flags().Bool("sizes", false, "also ask the nodes for the size of each log")
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		allPages := &weirv1.ListLogsResponse{}
		for request := (&weirv1.ListLogsRequest{Prefix: *prefix, IncludeSizes: *includesSizes}); ; {
			page, err := admin.ListLogs(ctx, request)
			if err != nil {
				return err
			}
			allPages.Logs = append(allPages.Logs, page.Logs...)
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return options.printResult(command, allPages, func(text *textOutput) { addLogTable(text, allPages.Logs, *includesSizes) })
			}
		}
	})
}

func addLogTable(text *textOutput, logs []*weirv1.Log, includesSizes bool) {
	header := []any{"LOG", "REPLICAS", "NODES"}
	if includesSizes {
		header = append(header, "SIZE")
	}
	text.addRow(header...)
	for _, log := range logs {
		size := "unknown"
		if log.SizeBytes != nil {
			size = formatBytes(*log.SizeBytes)
		}
		text.addRow([]any{log.Name, log.ReplicaCount, strings.Join(log.Nodes, ","), size}[:len(header)]...)
	}
}

func newLogUpdateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "update NAME", Short: "Change a log's replica count or settings", Args: cobra.ExactArgs(1),
	}
	var flags logFlags
	flags.register(command, 0)
	areConsumersStopped := command.Flags().Bool("kafka-consumers-stopped", false,
		"after a forced recovery, serve Kafka consumers without leader epochs again; stop all of them first")
	command.MarkFlagsOneRequired("replicas", "retention-bytes", "retention-age", "idempotency-window",
		"protected", "leader-zone", "kafka-log-append-time", "kafka-consumers-stopped")
	isConfirmed := command.Flags().Bool("yes", false,
		"confirm a lower retention, or the removal of all redundancy")
	isTopic := command.Flags().Bool("kafka-topic", false, "NAME is a Kafka topic: change the settings of all its partitions")
	shouldWait := addWaitFlag(command)
	return options.setAdminAction(command, 0, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		settings, err := flags.buildSettings()
		if err != nil {
			return err
		}
		request := &weirv1.UpdateLogRequest{
			Name:                arguments[0],
			Confirm:             *isConfirmed,
			ReplicaCount:        getIfChanged(command, "replicas", uint32(flags.replicaCount)),
			RetentionBytes:      getIfChanged(command, "retention-bytes", settings.RetentionBytes),
			RetentionMs:         getIfChanged(command, "retention-age", settings.RetentionMs),
			IdempotencyWindowMs: getIfChanged(command, "idempotency-window", settings.IdempotencyWindowMs),
			LeaderZone:          getIfChanged(command, "leader-zone", settings.LeaderZone),
			Protected:           getIfChanged(command, "protected", settings.Protected),

			KafkaLogAppendTime:    getIfChanged(command, "kafka-log-append-time", settings.KafkaLogAppendTime),
			KafkaConsumersStopped: *areConsumersStopped,
		}
		if request.ReplicaCount != nil {
			if err := catalog.ValidateReplicaCount(flags.replicaCount); err != nil {
				return err
			}
		}
		if err := sendLogUpdate(ctx, admin, request, *isTopic); err != nil {
			return err
		}
		if *shouldWait && request.ReplicaCount != nil {
			if _, err := options.waitForReplicas(ctx, command, request.Name, flags.replicaCount); err != nil {
				return err
			}
		}
		return options.printMessage(command, map[string]string{"updated": request.Name}, "updated log %s", request.Name)
	})
}

// sendLogUpdate updates the log request.Name or, if isTopic, the Kafka topic of that name.
func sendLogUpdate(ctx context.Context, admin weirv1.AdminServiceClient, request *weirv1.UpdateLogRequest, isTopic bool) error {
	if isTopic {
		// Partition 0 is either TOPIC-0 or the log with the topic's own name.
		request.KafkaTopic = request.Name
		request.Name = catalog.FormatPartitionName(request.KafkaTopic, 0)
		_, err := admin.UpdateLog(ctx, request)
		request.Name = request.KafkaTopic
		if weirv1.ExtractError(err).GetCode() != weirv1.ErrorCode_ERROR_CODE_NOT_FOUND {
			return err
		}
	}
	_, err := admin.UpdateLog(ctx, request)
	return err
}

// getIfChanged returns a pointer to value if the user set the flag flagName, and otherwise nil.
func getIfChanged[T any](command *cobra.Command, flagName string, value T) *T {
	if command.Flags().Changed(flagName) {
		return &value
	}
	return nil
}
