package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

const defaultTokenLifetime = 24 * time.Hour

func newMemberTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token --role ROLE",
		Short: "Make, list and revoke the tokens with which devices join",
		Long: `Make a token, with which a device adds itself by "peerlog join". It is printed once, and is a secret.

In a prefix, {name} stands for the name that the device chooses. A leaf comes with a client NAME-app that has
the same grants. A join is refused if its name exists or was removed, or if one of its prefixes overlaps that
of another member and is not listed by --shared. A prefix with no {name} must be listed.`,
		Example: `  peerlog member token --role leaf --read 'truck/{name}/' --uses 500 --expires 7d > token
  peerlog member token --role leaf --read 'truck/{name}/' --read maps/ --shared maps/ --write 'truck/{name}/done/'`,
		Args: requireArguments(),
	}
	policy, flags := client.TokenPolicy{Lifetime: defaultTokenLifetime}, command.Flags()
	flags.Func("role", "one of `leaf|follower|client`", func(text string) error {
		return policy.Role.UnmarshalText([]byte(text))
	})
	_ = command.MarkFlagRequired("role") // the flag exists
	flags.StringVar(&policy.Site, "site", "", "`name` of the site")
	flags.StringArrayVar((*[]string)(&policy.Read), "read", nil, "`prefix` that the device holds or may read; repeatable")
	flags.StringArrayVar((*[]string)(&policy.Write), "write", nil, "`prefix` that the device may write; repeatable")
	flags.StringArrayVar((*[]string)(&policy.Shared), "shared", nil,
		"a `prefix` of --read or --write that other members may have too; repeatable")
	flags.Uint64Var(&policy.UseCount, "uses", 1, "`number` of devices that may join")
	flags.Func("expires", "lifetime, as a `duration` such as 30m or 7d (default 1d)", func(text string) (err error) {
		policy.Lifetime, err = parseLifetime(text)
		return err
	})
	command.AddCommand(newTokenListCommand(), newTokenRevokeCommand())
	return bindClient(command, 0, func(ctx context.Context, in *invocation, _ []string) error {
		if err := policy.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		token, err := in.client.CreateToken(ctx, policy)
		if err != nil {
			return err
		}
		in.printResult(token, "%s", token.Text)
		command.PrintErrf("token %s admits %d until %s\n", token.ID, token.UseCount, token.ExpiryTime.Format(time.RFC3339))
		return nil
	})
}

// parseLifetime accepts a number of days, as in 7d, besides the units of time.ParseDuration.
func parseLifetime(text string) (time.Duration, error) {
	number, isInDays := strings.CutSuffix(text, "d")
	if dayCount, err := strconv.ParseUint(number, 10, 16); isInDays && err == nil {
		return time.Duration(dayCount) * 24 * time.Hour, nil
	}
	return time.ParseDuration(text)
}

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Print the tokens that can still be used, without their secrets",
		Example: "  peerlog member token list",
		Args:    requireArguments(),
	}
	return bindClient(command, 0, func(ctx context.Context, in *invocation, _ []string) error {
		tokens, err := in.client.ListTokens(ctx)
		if err != nil {
			return err
		}
		if in.isJSON {
			in.printJSON(map[string][]client.Token{"tokens": tokens})
			return nil
		}
		rows := [][]string{{"ID", "ROLE", "SITE", "USED", "EXPIRES", "CREATOR", "GRANTS"}}
		for _, token := range tokens {
			grants := formatGrants(client.Member{Read: token.Read, Write: token.Write})
			for _, prefix := range token.Shared {
				grants += " shared=" + strconv.Quote(prefix)
			}
			rows = append(rows, []string{
				token.ID, token.Role.String(), cmp.Or(token.Site, "-"), fmt.Sprintf("%d/%d", token.UsedCount, token.UseCount),
				token.ExpiryTime.Format(time.RFC3339), token.Creator, grants,
			})
		}
		in.printTable(rows)
		return nil
	})
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke ID",
		Short:   "End a token; the members that have joined with it remain",
		Example: "  peerlog member token revoke 5c1e07a9d2b4f381",
		Args:    requireArguments("ID"),
	}
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		err := in.runWrite(func(id client.RequestID) error { return in.client.RevokeToken(ctx, arguments[0], id) })
		if err == nil {
			in.printResult(map[string]bool{"revoked": true}, "revoked the token")
		}
		return err
	})
}
