package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"path"
	"slices"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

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
	// hasOtherKind means that a node of version 2 gave a hash which is not comparable with those of the voters.
	hasOtherKind bool
}

// hasVote reports whether hash is compared with the majority of such hashes, and not with expected.
func (r *hashReport) hasVote() bool { return r.Role.IsFullReplica() && !r.hasOtherKind }

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the state hashes of the nodes at one log index",
		Long: `Compare the state hashes of the nodes at one log index.

Voters and followers are compared with their majority, and each leaf with a voter over the leaf's prefixes.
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

// compareHashes sets the result of each report, and returns that of the cluster.
func compareHashes(reports []hashReport) string {
	counts, replicaCount, answerCount := map[client.StateHash]int{}, 0, 0
	for _, report := range reports {
		if report.hasVote() {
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
		isFull := report.hasVote()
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
