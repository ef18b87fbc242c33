package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

func newClusterCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("cluster", "Manage the cluster as a whole", newClusterInitCommand(options))
}

func newClusterInitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a cluster, once, on the first node in --servers",
		Long: "Found a cluster on the first node in --servers. Run it once: a node never founds a cluster by itself.\n" +
			"The nodes that were started with --join then join it.\n\n" +
			"A secured cluster needs --certs-dir with a node's certificate, and prints its first admin token.",
		Args: cobra.NoArgs,
		// A retry on a second node could found a second cluster.
		PreRun: func(*cobra.Command, []string) { options.servers = options.servers[:1] },
	}
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		response, err := admin.InitCluster(ctx, &weirv1.InitClusterRequest{})
		if options.credentials.certificateDirectory == "" && status.Code(err) == codes.Unauthenticated {
			return errors.New("founding a secured cluster needs a node's certificate: run this on a node, with its --certs-dir")
		}
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(text *textOutput) {
			text.addLine("initialized cluster %s", response.ClusterId)
			if response.AdminToken != "" {
				text.addLine("admin token, shown only once: %s", response.AdminToken)
			}
		})
	})
}
