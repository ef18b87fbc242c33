package cli

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newAuditCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "audit", Short: "List the cluster's refusals, cursor rewinds and administrative changes", Args: cobra.NoArgs,
		Long: "List the newest events in the audit logs of all nodes, oldest first. If a node's events are missing, it lists\n" +
			"the others and fails.",
		Example: "  weir audit --kind destructive --since 7d",
	}
	kinds := command.Flags().StringSlice("kind", nil, "list only these kinds: destructive, trim, change, cursor or refusal")
	since := command.Flags().Duration("since", 0, "list only the events of this last period, such as 1h; 0 is all")
	limit := command.Flags().Uint32("limit", 100, "the most events to list; 0 is all")
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		request := &weirv1.ListAuditEventsRequest{}
		for _, kind := range *kinds {
			request.Kinds = append(request.Kinds, strings.ToLower(strings.TrimSpace(kind)))
		}
		if *since < 0 {
			return fmt.Errorf("--since=%v must not be negative", *since)
		} else if *since > 0 {
			request.SinceUnixNanos = time.Now().Add(-*since).UnixNano()
		}
		result, err := fetchAuditEvents(ctx, admin, request, int(*limit))
		if err != nil {
			return err
		}
		slices.Reverse(result.Events)
		if err := options.printResult(command, result, func(text *textOutput) { addAuditTable(text, result.Events) }); err != nil {
			return err
		}
		if result.NextBeforeUnixNanos != 0 {
			command.PrintErrln("there are older events; raise --limit, or select a --kind")
		}
		if len(result.Problems) > 0 {
			return fmt.Errorf("events may be missing: %s", strings.Join(result.Problems, "; "))
		}
		return nil
	})
}

// fetchAuditEvents joins pages until they have limit events, unless that is 0.
func fetchAuditEvents(
	ctx context.Context, admin weirv1.AdminServiceClient, request *weirv1.ListAuditEventsRequest, limit int,
) (*weirv1.ListAuditEventsResponse, error) {
	result := &weirv1.ListAuditEventsResponse{}
	for {
		page, err := admin.ListAuditEvents(ctx, request)
		if err != nil {
			return nil, err
		}
		result.Events = append(result.Events, page.Events...)
		result.Problems = slices.Compact(slices.Sorted(slices.Values(append(result.Problems, page.Problems...))))
		if limit > 0 && len(result.Events) > limit {
			result.Events = result.Events[:limit]
			result.NextBeforeUnixNanos = result.Events[limit-1].TimeUnixNanos
			return result, nil
		}
		request.BeforeUnixNanos = page.NextBeforeUnixNanos
		if request.BeforeUnixNanos == 0 {
			return result, nil
		}
	}
}

func addAuditTable(text *textOutput, events []*weirv1.AuditEvent) {
	text.addRow("TIME", "NODE", "KIND", "CALLER", "ADDRESS", "OPERATION", "RESULT", "COUNT", "DETAIL")
	for _, event := range events {
		operation := event.Operation
		if strings.HasPrefix(operation, "/weir.") {
			operation = path.Base(operation)
		}
		cells := []any{time.Unix(0, event.TimeUnixNanos).UTC().Format("2006-01-02T15:04:05.000Z")}
		for _, cell := range []string{
			event.Node, event.Kind, event.Caller, event.Address, operation, event.Result, fmt.Sprint(event.Count),
			strings.TrimSpace(event.Detail + " " + event.Error),
		} {
			cells = append(cells, formatUserText(cell))
		}
		text.addRow(cells...)
	}
}
