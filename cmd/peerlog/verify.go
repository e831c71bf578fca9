package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
)

// maxConcurrentHashes bounds the requests that verify has in flight.
const maxConcurrentHashes = 512

// The results of verify, for one node and for the cluster.
const (
	resultMatch    = "match"
	resultMismatch = "mismatch"
	resultUnknown  = "unknown"
)

// hashReport is one node's part of a verification.
type hashReport struct {
	Name     string      `json:"name"`
	Role     client.Role `json:"role"`
	Result   string      `json:"result"`
	Hash     string      `json:"hash,omitempty"`
	KeyCount uint64      `json:"key_count"`
	Detail   string      `json:"detail,omitempty"`

	hash     *client.StateHash // nil if the node gave none
	expected *client.StateHash // nil if there is nothing to compare with
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the state hashes of the nodes at one log index",
		Long: `Compare the state hashes of the nodes at one log index.

Voters and followers are compared with their majority, and each leaf with the leader over the leaf's prefixes.
With --node, only that node and the voters are compared. The client needs the read grant for every key.

The exit code is 0 if all match, 3 if one differs, and otherwise 5 if one is unknown: it is unreachable,
has not reached the index, or no longer has it.`,
		Example: `  peerlog verify
  peerlog verify --node leaf-7 --json`,
		Args: requireArguments(),
	}
	atIndex := command.Flags().Uint64("at-index", 0, "log `index` to compare (default the current one)")
	excluded := command.Flags().String("exclude", "", "skip the nodes whose name matches `PATTERN`, such as 'truck-*'")
	return bindClient(command, nodeIsFilter, func(ctx context.Context, in *invocation, _ []string) (err error) {
		if _, err := path.Match(*excluded, ""); err != nil {
			return newUsageError("--exclude is %q: %v", *excluded, err)
		}
		list, err := in.client.ListMembers(ctx, client.Local())
		if err != nil {
			return &exitError{exitUnknownOutcome, fmt.Errorf("unknown: %w", err)}
		}
		members := slices.DeleteFunc(list.Members, func(member client.Member) bool {
			isSelected := in.node == "" || member.Name == in.node || member.Role == client.RoleVoter
			isExcluded, _ := path.Match(*excluded, member.Name)
			return !isSelected || isExcluded || member.Role == client.RoleClient || member.Role == client.RoleRelay
		})
		if in.node != "" && !slices.ContainsFunc(members, func(member client.Member) bool { return member.Name == in.node }) {
			return fmt.Errorf("no voter, follower or leaf has the name %q", in.node)
		}
		if *atIndex == 0 {
			if *atIndex, err = in.client.GetLogIndex(ctx); err != nil {
				return &exitError{exitUnknownOutcome, fmt.Errorf("unknown: with no quorum, pass --at-index: %w", err)}
			}
		}
		progress := startProgress(command.ErrOrStderr())
		reports := collectHashes(ctx, in.client, members, *atIndex, progress)
		progress.stop()
		return printVerification(in, *atIndex, reports)
	})
}

// collectHashes asks for every hash at once, because under load logIndex soon leaves the history window.
func collectHashes(ctx context.Context, cluster *client.Client, members []client.Member, logIndex uint64, progress *progressReporter) []hashReport {
	reports := make([]hashReport, len(members))
	referenceErrors := make([]string, len(members))
	var group errgroup.Group
	group.SetLimit(maxConcurrentHashes)
	var pendingCount atomic.Int64
	addPending := func(count int64) { progress.setStage("waiting for %d state hashes", pendingCount.Add(count)) }
	fetch := func(node client.PublicKey, prefixes client.Prefixes, target **client.StateHash, detail *string) {
		addPending(1)
		group.Go(func() error {
			defer addPending(-1)
			if hash, err := cluster.GetStateHash(ctx, node, logIndex, prefixes); err != nil {
				*detail = err.Error()
			} else {
				*target = &hash
			}
			return nil
		})
	}
	for index, member := range members {
		report, prefixes := &reports[index], client.Prefixes{""}
		report.Name, report.Role = member.Name, member.Role
		if member.Role == client.RoleLeaf {
			prefixes = member.Read
			fetch(client.PublicKey{}, prefixes, &report.expected, &referenceErrors[index])
		}
		fetch(member.Key, prefixes, &report.hash, &report.Detail)
	}
	_ = group.Wait()
	for index, message := range referenceErrors {
		if message != "" && reports[index].Detail == "" {
			reports[index].Detail = "no hash to compare with: " + message
		}
	}
	return reports
}

// compareHashes sets the result of each report, and returns that of the cluster.
func compareHashes(reports []hashReport) string {
	counts, replicaCount, answerCount := map[client.StateHash]int{}, 0, 0
	for _, report := range reports {
		if report.Role.IsFullReplica() {
			replicaCount++
			if report.hash != nil {
				answerCount++
				counts[*report.hash]++
			}
		}
	}
	overall := resultMatch
	for index := range reports {
		report := &reports[index]
		isFull := report.Role.IsFullReplica()
		switch {
		case report.hash == nil || (!isFull && report.expected == nil):
			report.Result = resultUnknown
		case isFull && answerCount == 1 && replicaCount > 1:
			report.Result, report.Detail = resultUnknown, "no other voter or follower gave a hash"
		case isFull && 2*counts[*report.hash] <= answerCount:
			report.Result, report.Detail = resultMismatch, fmt.Sprintf("%d of %d voters and followers have this hash", counts[*report.hash], answerCount)
		case !isFull && *report.hash != *report.expected:
			report.Result, report.Detail = resultMismatch, fmt.Sprintf("expected %x with %d keys", report.expected.Hash, report.expected.KeyCount)
		default:
			report.Result = resultMatch
		}
		if report.hash != nil {
			report.Hash, report.KeyCount = hex.EncodeToString(report.hash.Hash[:]), report.hash.KeyCount
		}
		if report.Result != resultMatch && overall != resultMismatch {
			overall = report.Result
		}
	}
	return overall
}

func printVerification(in *invocation, logIndex uint64, reports []hashReport) error {
	overall := compareHashes(reports)
	if !in.isJSON {
		rows := [][]string{{"NAME", "ROLE", "RESULT", "KEYS", "HASH", "NOTE"}}
		for _, report := range reports {
			keyCount, hash := "-", "-"
			if report.hash != nil {
				keyCount, hash = fmt.Sprint(report.KeyCount), report.Hash
			}
			rows = append(rows, []string{report.Name, report.Role.String(), report.Result, keyCount, hash, quoteIfNeeded(report.Detail)})
		}
		in.printTable(rows)
	}
	in.printResult(map[string]any{"result": overall, "log_index": logIndex, "nodes": reports}, "%s at log index %d", overall, logIndex)
	switch overall {
	case resultMismatch:
		return newSilentError(exitNoMatch)
	case resultUnknown:
		return newSilentError(exitUnknownOutcome)
	default:
		return nil
	}
}
