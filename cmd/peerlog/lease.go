package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

type leaseJSON struct {
	Lease            client.LeaseID      `json:"lease"`
	TTLSeconds       float64             `json:"ttl_seconds,omitempty"`
	RemainingSeconds float64             `json:"remaining_seconds,omitempty"`
	Keys             []jsonform.KeyField `json:"keys,omitempty"`
	IsReplay         bool                `json:"is_replay,omitempty"`
	ownerJSON
}

// ownerJSON names the member that granted a lease. A removed member has only a key.
type ownerJSON struct {
	Owner    string           `json:"owner,omitempty"`
	OwnerKey client.PublicKey `json:"owner_key,omitzero"`
}

// newOwnerJSON looks up key in members.
func newOwnerJSON(members client.MemberList, key client.PublicKey) ownerJSON {
	owner := ownerJSON{OwnerKey: key}
	index := slices.IndexFunc(members.Members, func(member client.Member) bool { return member.Key == key })
	if index >= 0 {
		owner.Owner = members.Members[index].Name
	}
	return owner
}

func (o ownerJSON) formatOwner() string {
	if o.OwnerKey.IsZero() {
		return "unknown"
	}
	return cmp.Or(o.Owner, o.OwnerKey.String())
}

func newLeaseJSON(info client.LeaseInfo) leaseJSON {
	converted := leaseJSON{Lease: info.ID, TTLSeconds: info.TTL.Seconds(), RemainingSeconds: info.Remaining.Seconds()}
	converted.IsReplay = info.IsReplay
	for _, key := range info.Keys {
		converted.Keys = append(converted.Keys, newKeyValueJSON(client.KeyValue{Key: key}, false).KeyField)
	}
	return converted
}

func newLeaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lease",
		Short: "Manage leases, which delete their keys when they end",
		Example: `  lease=$(peerlog lease grant 30s)
  peerlog put truck/7/online yes --lease $lease
  peerlog lease renew $lease --keep-alive`,
	}
	newSubcommand := func(use, summary, exampleArguments string) *cobra.Command {
		return &cobra.Command{Use: use, Short: summary, Example: "  peerlog lease " + exampleArguments, Args: requireArguments(strings.Fields(use)[1:]...)}
	}
	renew := newSubcommand("renew ID", "Restart the TTL of a lease", "renew $lease --keep-alive")
	keepsAlive := renew.Flags().Bool("keep-alive", false, "keep renewing until interrupted")
	list := newSubcommand("list", "Print the IDs of the live leases", "list --owners")
	list.Flags().Bool("owners", false, "also print the member that granted each lease")
	command.AddCommand(
		bindClient(newSubcommand("grant TTL", "Create a lease, such as for 30s, and print its ID", "grant 30s"), writeFlags, runLeaseGrant),
		bindLease(renew, writeFlags, func(ctx context.Context, in *invocation, id client.LeaseID) error {
			return runLeaseRenew(ctx, in, id, *keepsAlive)
		}),
		bindLease(newSubcommand("revoke ID", "End a lease and delete its keys", "revoke $lease"), writeFlags, runLeaseRevoke),
		bindLease(newSubcommand("get ID", "Print the remaining time, owner and keys of a lease", "get $lease --json"),
			readFlags, runLeaseGet),
		bindClient(list, readFlags, runLeaseList),
	)
	return command
}

// bindLease is bindClient for a command whose argument is a lease ID.
func bindLease(command *cobra.Command, extra flagSet, run func(context.Context, *invocation, client.LeaseID) error) *cobra.Command {
	return bindClient(command, extra, func(ctx context.Context, in *invocation, arguments []string) error {
		var id client.LeaseID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return newUsageError("%w", err)
		}
		return markMissingLease(run(ctx, in, id))
	})
}

// markMissingLease sets the exit code of an error about a lease that the user has named.
func markMissingLease(err error) error {
	if errors.Is(err, client.ErrLeaseNotFound) && !errors.Is(err, client.ErrUnknownOutcome) {
		return &exitError{exitNoMatch, err}
	}
	return err
}

func runLeaseGrant(ctx context.Context, in *invocation, arguments []string) error {
	ttl, err := time.ParseDuration(arguments[0])
	if err != nil || ttl <= 0 {
		return newUsageError("TTL is %q, expected a positive number and a unit, such as 30s", arguments[0])
	}
	return in.runWrite(func(id client.RequestID) error {
		info, err := in.client.GrantLease(ctx, ttl, id)
		in.isReplay = &info.IsReplay
		if err == nil {
			in.printResult(newLeaseJSON(info), "%s", info.ID)
		}
		return err
	})
}

func runLeaseRenew(ctx context.Context, in *invocation, id client.LeaseID, keepsAlive bool) error {
	lease, err := in.client.ResumeLease(ctx, id)
	if err != nil {
		return err
	}
	in.printResult(newLeaseJSON(client.LeaseInfo{ID: id, TTL: lease.TTL()}), "renewed lease %s for %v", id, lease.TTL())
	if err := in.Flush(); err != nil || !keepsAlive {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-lease.Done():
		return lease.Err()
	}
}

func runLeaseRevoke(ctx context.Context, in *invocation, lease client.LeaseID) error {
	return in.runWrite(func(id client.RequestID) error {
		err := in.client.RevokeLease(ctx, lease, id)
		if err == nil {
			in.printResult(leaseJSON{Lease: lease}, "revoked lease %s", lease)
		}
		return err
	})
}

func runLeaseGet(ctx context.Context, in *invocation, id client.LeaseID) error {
	info, err := in.client.GetLease(ctx, id, getConsistency[client.ConsistencyOption](in)...)
	if err != nil {
		return err
	}
	members, err := in.client.ListMembers(ctx, client.Local())
	if err != nil {
		return err
	}
	result := newLeaseJSON(info)
	result.ownerJSON = newOwnerJSON(members, info.Owner)
	in.printResult(result, "lease %s has %v of %v left; its owner is %s",
		id, info.Remaining.Truncate(time.Millisecond), info.TTL, result.formatOwner())
	if !in.isJSON {
		for _, key := range info.Keys {
			fmt.Fprintln(in, quoteIfNeeded(key))
		}
	}
	return nil
}

func runLeaseList(ctx context.Context, in *invocation, _ []string) error {
	ids, err := in.client.ListLeases(ctx, getConsistency[client.ConsistencyOption](in)...)
	if err != nil {
		return err
	}
	if showsOwners, _ := in.command.Flags().GetBool("owners"); showsOwners {
		return printLeaseOwners(ctx, in, ids)
	}
	if in.isJSON {
		in.printJSON(map[string]any{"leases": ids})
		return nil
	}
	for _, id := range ids {
		fmt.Fprintln(in, id)
	}
	return nil
}

// printLeaseOwners omits the leases of ids that have ended since they were listed.
func printLeaseOwners(ctx context.Context, in *invocation, ids []client.LeaseID) error {
	const maxConcurrentReads = 256
	members, err := in.client.ListMembers(ctx, client.Local())
	if err != nil {
		return err
	}
	leases, consistency := make([]leaseJSON, len(ids)), getConsistency[client.ConsistencyOption](in)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for index, id := range ids {
		reads.Go(func() error {
			info, err := in.client.GetLease(ctx, id, consistency...)
			if errors.Is(err, client.ErrLeaseNotFound) {
				return nil
			}
			leases[index] = leaseJSON{Lease: id, ownerJSON: newOwnerJSON(members, info.Owner)}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	leases = slices.DeleteFunc(leases, func(lease leaseJSON) bool { return lease.Lease == 0 })
	if in.isJSON {
		in.printJSON(map[string]any{"leases": leases})
		return nil
	}
	for _, lease := range leases {
		fmt.Fprintf(in, "%s\t%s\n", lease.Lease, lease.formatOwner())
	}
	return nil
}
