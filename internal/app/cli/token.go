package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	weirv1 "github.com/saltmarsh/weir/api/weir/v1"
)

const rightEnumPrefix = "RIGHT_"

func newTokenCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("token", "Manage access tokens",
		newTokenCreateCommand(options), newTokenListCommand(options), newTokenRevokeCommand(options))
}

func newTokenCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME --grant RIGHT[:PREFIX]...",
		Short: "Create a token and print its secret, which cannot be shown again",
		Long: "Create a token and print its secret. RIGHT is append, read, cursor, admin or monitor. With a PREFIX\n" +
			"it applies to the logs whose names start with PREFIX, and without one to the whole cluster.",
		Example: "  weir token create checkout --grant append:payments. --grant read:payments. > checkout.token",
		Args:    cobra.ExactArgs(1),
	}
	grants := command.Flags().StringSlice("grant", nil, "a right of the token, as `RIGHT[:PREFIX]`; can be repeated")
	rateLimit := command.Flags().Uint32("rate-limit", 0, "appends and reads per second that each node serves for the token; 0 is no limit")
	lifetime := command.Flags().Duration("expires-in", 0, "time after which the token expires, such as 90d; without it, never")
	_ = command.MarkFlagRequired("grant") // It fails only for an unknown flag.
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		request := &weirv1.CreateTokenRequest{Name: arguments[0], RateLimit: *rateLimit}
		// An unset shell variable must not give a token that never expires.
		if command.Flags().Changed("expires-in") && *lifetime < time.Millisecond {
			return fmt.Errorf("--expires-in=%v must be at least 1ms", *lifetime)
		}
		request.LifetimeMs = uint64(lifetime.Milliseconds())
		for _, text := range *grants {
			grant, err := parseGrant(text)
			if err != nil {
				return err
			}
			request.Grants = append(request.Grants, grant)
		}
		response, err := admin.CreateToken(ctx, request)
		if err != nil {
			return err
		}
		return options.printMessage(command, response, "%s", response.Secret)
	})
}

// parseGrant refuses "RIGHT:", because an unset shell variable must not widen a grant to the whole cluster.
func parseGrant(text string) (*weirv1.Grant, error) {
	rightName, prefix, hasPrefix := strings.Cut(strings.TrimSpace(text), ":")
	right := weirv1.Right(weirv1.Right_value[rightEnumPrefix+strings.ToUpper(rightName)])
	if right == weirv1.Right_RIGHT_UNSPECIFIED || (hasPrefix && prefix == "") {
		return nil, fmt.Errorf(
			"--grant %q is not RIGHT or RIGHT:PREFIX, where RIGHT is append, read, cursor, admin or monitor", text)
	}
	return &weirv1.Grant{Right: right, LogPrefix: prefix}, nil
}

func formatGrant(grant *weirv1.Grant) string {
	rightName := strings.ToLower(strings.TrimPrefix(grant.Right.String(), rightEnumPrefix))
	return strings.TrimSuffix(rightName+":"+grant.LogPrefix, ":")
}

func newTokenListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens and their grants", Args: cobra.NoArgs}
	return options.setQueryAction(command, func(ctx context.Context, admin weirv1.AdminServiceClient, _ []string) error {
		response, err := admin.ListTokens(ctx, &weirv1.ListTokensRequest{})
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(text *textOutput) {
			text.addRow("TOKEN", "GRANTS", "RATE LIMIT", "EXPIRY")
			for _, token := range response.Tokens {
				grants := make([]string, len(token.Grants))
				for index, grant := range token.Grants {
					grants[index] = formatGrant(grant)
				}
				rateLimit := "none"
				if token.RateLimit > 0 {
					rateLimit = fmt.Sprintf("%d/s", token.RateLimit)
				}
				text.addRow(token.Name, strings.Join(grants, ","), rateLimit, formatExpiry(token.ExpiryUnixMs))
			}
		})
	})
}

func formatExpiry(expiryUnixMs int64) string {
	switch expiry := time.UnixMilli(expiryUnixMs).UTC(); {
	case expiryUnixMs == 0:
		return "never"
	case expiry.After(time.Now()):
		return expiry.Format(time.RFC3339)
	default:
		return expiry.Format(time.RFC3339) + " (expired)"
	}
}

func newTokenRevokeCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "revoke NAME", Short: "Revoke a token and end its open streams", Args: cobra.ExactArgs(1),
	}
	return options.setAdminAction(command, defaultCallTimeout, func(ctx context.Context, admin weirv1.AdminServiceClient, arguments []string) error {
		request := &weirv1.RevokeTokenRequest{Name: arguments[0]}
		response, err := admin.RevokeToken(ctx, request)
		if err != nil {
			return err
		}
		result := map[string]any{"name": request.Name,
			"unconfirmed_nodes": append([]string{}, response.UnconfirmedNodes...)}
		err = options.printResult(command, result, func(text *textOutput) { text.addLine("revoked token %s", request.Name) })
		if err != nil || len(response.UnconfirmedNodes) == 0 {
			return err
		}
		return fmt.Errorf("the revocation is recorded, but not confirmed by %s; "+
			"a node that runs but is cut off accepts the token until it reconnects or is stopped",
			strings.Join(response.UnconfirmedNodes, ", "))
	})
}
