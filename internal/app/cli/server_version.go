package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

// version4Flags set fields that a node of v0.3.0 ignores. It would report success, and protect or expire nothing.
var version4Flags = []string{"protected", "leader-zone", "kafka-log-append-time", "expires-in", "rate-limit"}

// checkServerKnowsFlags fails if command has one of version4Flags, and the server of admin lacks a method of the same release.
func checkServerKnowsFlags(ctx context.Context, command *cobra.Command, admin weirv1.AdminServiceClient) error {
	index := slices.IndexFunc(version4Flags, command.Flags().Changed)
	if index < 0 {
		return nil
	}
	const searchWithoutMatch = "/"
	_, err := admin.GetUsage(ctx, &weirv1.GetUsageRequest{Local: true, LogSearch: searchWithoutMatch})
	switch status.Code(err) {
	case codes.Unimplemented:
		return fmt.Errorf("--%s needs cluster version 4, and the server runs an older release; repeat the command after the upgrade", version4Flags[index])
	case codes.PermissionDenied:
		return nil
	default:
		return err
	}
}
