package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/node"
)

// retentionJSON is the output of `retention show`.
type retentionJSON struct {
	// Bytes is 0 until the cluster has logged its retention.
	Bytes         int64                `json:"bytes"`
	FloorLogIndex uint64               `json:"floor_log_index"`
	IsSettled     bool                 `json:"settled"`
	Voters        []voterRetentionJSON `json:"voters"`

	appliedIndex uint64 // the Raft index of the voter that the first three fields come from
}

type voterRetentionJSON struct {
	Name           string `json:"name"`
	IsComplete     bool   `json:"complete"`
	LogBytes       int64  `json:"log_bytes"`
	OldestLogIndex uint64 `json:"oldest_log_index,omitempty"`
	RoomBytes      *int64 `json:"room_bytes,omitempty"`
	Problem        string `json:"problem,omitempty"`
}

func newRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention",
		Short: "Show or change how much of the log the voters keep",
		Long: `Show or change how much of the log the voters keep.

The leader raises the cluster's floor whenever the log exceeds the retention.
No voter deletes an entry above the floor, even if its disk is full.`,
		Example: "  peerlog retention show\n  peerlog retention set 200GB",
	}
	show := &cobra.Command{
		Use: "show", Short: "Print the retention, the floor, and what each voter holds",
		Example: "  peerlog retention show --json", Args: requireArguments(),
	}
	set := &cobra.Command{
		Use: "set SIZE", Short: "Set the size of the voters' log, such as 200GB or 64MiB",
		Example: "  peerlog retention set 200GB", Args: requireArguments("SIZE"),
	}
	isForced := set.Flags().Bool("force", false, "accept that a SIZE below the present log expires its oldest events")
	expire := &cobra.Command{
		Use: "expire INDEX", Short: "Give up the log through INDEX, after every voter has lost a part of it",
		Example: "  peerlog retention expire 52000", Args: requireArguments("INDEX"),
	}
	command.AddCommand(
		bindClient(show, 0, runRetentionShow),
		bindClient(set, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
			return runRetentionSet(ctx, in, arguments[0], *isForced)
		}),
		bindClient(expire, writeFlags, runRetentionExpire),
	)
	return command
}

// queryRetention asks every voter, and takes the policy from the one that has applied the most.
func queryRetention(ctx context.Context, in *invocation) (retentionJSON, error) {
	list, err := in.client.ListMembers(ctx, client.Local())
	if err != nil {
		return retentionJSON{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	var voters []client.Member
	for _, member := range list.Members {
		if member.Role == client.RoleVoter {
			voters = append(voters, member)
		}
	}
	statuses := make([]node.Status, len(voters))
	var queries sync.WaitGroup
	for index, voter := range voters {
		queries.Go(func() {
			reply, err := in.client.GetStatus(ctx, voter.Key)
			if err != nil || json.Unmarshal(reply.Document, &statuses[index]) != nil {
				statuses[index].Problem = "does not answer"
			}
		})
	}
	queries.Wait()
	var result retentionJSON
	for index, status := range statuses {
		result.addVoter(voters[index].Name, &status)
	}
	if result.appliedIndex == 0 {
		return retentionJSON{}, fmt.Errorf("none of the %d voters has reported its log", len(voters))
	}
	return result, nil
}

func (r *retentionJSON) addVoter(name string, status *node.Status) {
	voter := voterRetentionJSON{
		Name: name, IsComplete: canSendEvents(*status), LogBytes: status.LogBytes,
		OldestLogIndex: status.OldestLogIndex, Problem: status.FormatNote(),
	}
	if policy := status.Retention; policy != nil {
		voter.RoomBytes = policy.RoomBytes
		if status.RaftIndex >= r.appliedIndex {
			r.Bytes, r.FloorLogIndex, r.IsSettled = policy.Bytes, policy.FloorLogIndex, policy.IsSettled
		}
	}
	r.appliedIndex = max(r.appliedIndex, status.RaftIndex)
	r.Voters = append(r.Voters, voter)
}

func runRetentionShow(ctx context.Context, in *invocation, _ []string) error {
	result, err := queryRetention(ctx, in)
	if err != nil {
		return err
	}
	if in.isJSON {
		in.printJSON(result)
		return nil
	}
	switch {
	case result.Bytes == 0:
		fmt.Fprintln(in, "The cluster has no retention floor yet, so each voter deletes by its own limits.\n"+
			"It gets one once every voter runs this release, or from `peerlog retention set` if the disks are nearly full.")
	case !result.IsSettled:
		fmt.Fprintln(in, "A majority of the voters has yet to copy the oldest entries.")
		fallthrough
	default:
		size := units.FormatBytes(float64(result.Bytes))
		fmt.Fprintf(in, "retention %s, floor at log index %d\n", size, result.FloorLogIndex)
	}
	rows := [][]string{{"VOTER", "COMPLETE", "LOG", "OLDEST", "ROOM", "NOTE"}}
	for _, voter := range result.Voters {
		rows = append(rows, []string{
			voter.Name, strconv.FormatBool(voter.IsComplete), units.FormatBytes(float64(voter.LogBytes)),
			strconv.FormatUint(voter.OldestLogIndex, 10), formatRoom(voter.RoomBytes), voter.Problem,
		})
	}
	in.printTable(rows)
	return nil
}

func formatRoom(roomBytes *int64) string {
	switch {
	case roomBytes == nil:
		return "-"
	case *roomBytes < 0:
		return "-" + units.FormatBytes(float64(-*roomBytes))
	default:
		return units.FormatBytes(float64(*roomBytes))
	}
}

var (
	sizePattern = regexp.MustCompile(`^([0-9]+(?:\.[0-9]+)?) ?([kKMGT]i?B|B|)$`)
	unitBytes   = map[string]float64{
		"": 1, "B": 1, "kB": 1e3, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12,
		"KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "TiB": 1 << 40,
	}
)

func parseSize(text string) (uint64, error) {
	if match := sizePattern.FindStringSubmatch(text); match != nil {
		count, err := strconv.ParseFloat(match[1], 64)
		if byteCount := count * unitBytes[match[2]]; err == nil && byteCount >= 1 && byteCount < math.MaxInt64 {
			return uint64(byteCount), nil
		}
	}
	return 0, newUsageError("SIZE is %q, expected a positive number of bytes, or one with a unit, such as 200GB", text)
}

func runRetentionSet(ctx context.Context, in *invocation, size string, isForced bool) error {
	byteCount, err := parseSize(size)
	if err != nil {
		return err
	}
	if !isForced {
		if err := checkRetentionKeepsLog(ctx, in, int64(byteCount)); err != nil {
			return &exitError{exitNotApplied, err}
		}
	}
	err = in.runWrite(func(id client.RequestID) error { return in.client.SetRetention(ctx, byteCount, id) })
	if err == nil {
		in.printResult(map[string]uint64{"bytes": byteCount}, "retention %s", units.FormatBytes(float64(byteCount)))
	}
	return err
}

// checkRetentionKeepsLog keeps a mistyped size from deleting events.
func checkRetentionKeepsLog(ctx context.Context, in *invocation, byteCount int64) error {
	current, err := queryRetention(ctx, in)
	if err != nil || (current.Bytes != 0 && byteCount >= current.Bytes) {
		return err
	}
	for _, voter := range current.Voters {
		if voter.LogBytes > byteCount {
			return fmt.Errorf("%s has %s of log, so a retention of %s expires the oldest events; pass --force to accept that",
				voter.Name, units.FormatBytes(float64(voter.LogBytes)), units.FormatBytes(float64(byteCount)))
		}
	}
	return nil
}

func runRetentionExpire(ctx context.Context, in *invocation, arguments []string) error {
	throughIndex, err := strconv.ParseUint(arguments[0], 10, 64)
	if err != nil || throughIndex == 0 {
		return newUsageError("INDEX is %q, expected a positive log index", arguments[0])
	}
	err = in.runWrite(func(id client.RequestID) error { return in.client.ExpireLog(ctx, throughIndex, id) })
	if err == nil {
		in.printResult(map[string]uint64{"through_index": throughIndex}, "expired the log through index %d", throughIndex)
	}
	return err
}
