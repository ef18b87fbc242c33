package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
	"github.com/saltmarsh/weir/client"
	"github.com/saltmarsh/weir/internal/sys/timer"
)

const (
	defaultCallTimeout = 30 * time.Second
	// progressInterval is the time between two polls of a long operation.
	progressInterval = 500 * time.Millisecond
)

// newClient returns a client of the cluster at --servers. The caller closes it.
func (o *globalOptions) newClient(extraOptions ...client.Option) (*client.Client, error) {
	return o.newClientOf(o.servers, extraOptions...)
}

func (o *globalOptions) newClientOf(servers []string, extraOptions ...client.Option) (*client.Client, error) {
	tlsConfig, token, err := o.credentials.load()
	if err != nil {
		return nil, err
	}
	// The sizes that `weir bench` reports are those that the cluster writes, whatever the values.
	options := []client.Option{client.WithTLS(tlsConfig), client.WithToken(token), client.WithCompression(false)}
	if o.credentials.certificateDirectory == "" {
		options = append(options, client.WithAuthorityFile(o.credentials.authorityPath))
	}
	return client.New(servers, append(options, extraOptions...)...)
}

// clientAction is the body of a command that calls the cluster. ctx ends at the command's --timeout.
type clientAction func(ctx context.Context, cluster *client.Client, arguments []string) error

// adminAction is a clientAction that needs only the admin service.
type adminAction func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error

// setClientAction is setTimedAction for an action that needs a client.
func (o *globalOptions) setClientAction(
	command *cobra.Command, defaultTimeout time.Duration, action clientAction,
) *cobra.Command {
	return setTimedAction(command, defaultTimeout, func(ctx context.Context, arguments []string) error {
		return o.runAtMember(func(cluster *client.Client) error { return action(ctx, cluster, arguments) })
	})
}

// setTimedAction makes command run action, and adds the flag --timeout to it.
func setTimedAction(
	command *cobra.Command, defaultTimeout time.Duration, action func(ctx context.Context, arguments []string) error,
) *cobra.Command {
	timeout := command.Flags().Duration("timeout", defaultTimeout, "time limit of the command; 0 means none")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout < 0 {
			return fmt.Errorf("--timeout=%v must not be negative", *timeout)
		}
		ctx := command.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		return action(ctx, arguments)
	}
	return command
}

// runAtMember calls action with a client. The admin service runs at the first server that answers, so action is
// repeated with the later servers if that one has not joined the cluster, as after the loss of its disk.
func (o *globalOptions) runAtMember(action func(*client.Client) error) error {
	var refusal error
	for index := range o.servers {
		cluster, err := o.newClientOf(o.servers[index:])
		if err != nil {
			return err
		}
		err = action(cluster)
		_ = cluster.Close()
		if status.Code(err) != codes.Unavailable {
			return err
		}
		if !strings.Contains(err.Error(), "has not joined a cluster") {
			// An earlier server's refusal says more than the failure to reach a later one.
			if refusal != nil && len(status.Convert(err).Details()) == 0 {
				return refusal
			}
			return err
		}
		refusal = err
	}
	return refusal
}

// runQuery calls query, which must be idempotent, at each server in turn until one is not unavailable, as a server is
// that cannot reach the catalog's leader.
func (o *globalOptions) runQuery(query func(weirv1.AdminServiceClient) error) error {
	var failure error
	for index := range o.servers {
		cluster, err := o.newClientOf(o.servers[index:])
		if err != nil {
			return err
		}
		err = query(cluster.Admin())
		_ = cluster.Close()
		if status.Code(err) != codes.Unavailable {
			return err
		}
		if failure == nil || isUnavailableResponse(err) {
			failure = err
		}
	}
	return failure
}

// isUnavailableResponse distinguishes a server's UNAVAILABLE from the failure to reach a server.
func isUnavailableResponse(err error) bool {
	return weirv1.ExtractError(err).GetCode() == weirv1.ErrorCode_ERROR_CODE_UNAVAILABLE
}

// setQueryAction is setAdminAction for an action that runQuery may repeat.
func (o *globalOptions) setQueryAction(command *cobra.Command, action adminAction) *cobra.Command {
	return o.setTimedQueryAction(command, defaultCallTimeout, action)
}

func (o *globalOptions) setTimedQueryAction(command *cobra.Command, defaultTimeout time.Duration, action adminAction) *cobra.Command {
	return setTimedAction(command, defaultTimeout, func(ctx context.Context, arguments []string) error {
		return o.runQuery(func(admin weirv1.AdminServiceClient) error { return action(ctx, admin, arguments) })
	})
}

// setAdminAction is setClientAction for an adminAction.
func (o *globalOptions) setAdminAction(
	command *cobra.Command, defaultTimeout time.Duration, action adminAction,
) *cobra.Command {
	return o.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		if err := checkServerKnowsFlags(ctx, command, cluster.Admin()); err != nil {
			return err
		}
		return action(ctx, cluster.Admin(), arguments)
	})
}

// progressPoll returns what an operation still waits for, or "" if the responses of admin prove that it is complete.
type progressPoll func(admin weirv1.AdminServiceClient) (progress string, err error)

// waitWithProgress calls poll until the operation is complete, poll fails or no server answers. It prints each new
// progress message on the command's error stream.
func (o *globalOptions) waitWithProgress(ctx context.Context, command *cobra.Command, poll progressPoll) error {
	for lastProgress := ""; ctx.Err() == nil; timer.Wait(ctx, progressInterval) {
		var progress string
		err := o.runQuery(func(admin weirv1.AdminServiceClient) (err error) {
			progress, err = poll(admin)
			return err
		})
		if isUnavailableResponse(err) {
			progress = "waiting: " + describeError(err)
		} else if err != nil || progress == "" {
			return err
		}
		if progress != lastProgress {
			command.PrintErrln(progress)
			lastProgress = progress
		}
	}
	return fmt.Errorf("stopped waiting, and the operation continues in the cluster: %w", ctx.Err())
}
