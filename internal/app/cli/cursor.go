package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
)

func newCursorCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("cursor", "Manage the named, durable positions of consumers",
		newCursorSetCommand(options), newCursorGetCommand(options), newCursorListCommand(options), newCursorDeleteCommand(options))
}

func newCursorSetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "set LOG NAME OFFSET", Short: "Store the next offset that a consumer will read", Args: cobra.ExactArgs(3),
	}
	return options.setClientAction(command, defaultCallTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		offset, err := strconv.ParseUint(arguments[2], 10, 64)
		if err != nil {
			return fmt.Errorf("offset %q is not a non-negative integer", arguments[2])
		}
		cursor := &weirv1.SetCursorRequest{Log: arguments[0], Name: arguments[1], Offset: offset}
		if err := cluster.SetCursor(ctx, cursor.Log, cursor.Name, offset); err != nil {
			return err
		}
		return options.printMessage(command, cursor, "cursor %s of %s is at offset %d", cursor.Name, cursor.Log, offset)
	})
}

func newCursorGetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "get LOG NAME", Short: "Print a cursor's offset", Args: cobra.ExactArgs(2)}
	return options.setClientAction(command, defaultCallTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		cursor, err := cluster.GetCursor(ctx, arguments[0], arguments[1])
		if err != nil {
			return err
		}
		return options.printMessage(command, convertCursor(cursor), "%d", cursor.Offset)
	})
}

func newCursorListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list LOG", Short: "List a log's cursors and their lag", Args: cobra.ExactArgs(1)}
	return options.setClientAction(command, defaultCallTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		cursors, err := cluster.ListCursors(ctx, arguments[0])
		if err != nil {
			return err
		}
		result := []map[string]any{}
		for _, cursor := range cursors {
			result = append(result, convertCursor(cursor))
		}
		return options.printResult(command, map[string]any{"cursors": result}, func(text *textOutput) {
			text.addRow("CURSOR", "OFFSET", "LAG RECORDS")
			for _, cursor := range cursors {
				text.addRow(cursor.Name, cursor.Offset, cursor.LagRecords)
			}
		})
	})
}

func newCursorDeleteCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "delete LOG NAME", Short: "Delete a cursor", Args: cobra.ExactArgs(2)}
	return options.setClientAction(command, defaultCallTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		cursor := &weirv1.DeleteCursorRequest{Log: arguments[0], Name: arguments[1]}
		if err := cluster.DeleteCursor(ctx, cursor.Log, cursor.Name); err != nil {
			return err
		}
		return options.printMessage(command, cursor, "deleted cursor %s of %s", cursor.Name, cursor.Log)
	})
}

func convertCursor(cursor client.Cursor) map[string]any {
	return map[string]any{
		"name": cursor.Name, "offset": cursor.Offset, "lag_records": cursor.LagRecords,
		"recovery_generation": cursor.RecoveryGeneration,
	}
}
