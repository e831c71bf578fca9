package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/node"
)

// A leader of protocol version 1 does not check who holds the older log, so `member remove` does that for it.

// voterLog is what one voter says about its log.
type voterLog struct {
	name      string
	isRemoved bool // by the change that is checked
	// status is zero if the voter has not answered.
	status node.Status
	// oldestIndex is the first log index that a voter of protocol version 1 serves, or 0 if that is unknown.
	oldestIndex uint64
}

// isUpgraded relies on the first release, whose status has no backfill.
func (l voterLog) isUpgraded() bool { return l.status.Backfill != nil }

// prepareRemoval returns the change that removes names, or an error if a leader of version 1 would lose events by it.
func prepareRemoval(ctx context.Context, in *invocation, names []string, isForced bool) (client.MemberChange, error) {
	change := client.MemberChange{Remove: names, Force: isForced}
	if queryStatus(ctx, in.client, client.PublicKey{}).ClusterVersion > version.V1 {
		return change, nil
	}
	list, err := listMembersBeforeChange(ctx, in)
	if err != nil {
		return change, err
	}
	voters := slices.DeleteFunc(list.Members, func(member client.Member) bool {
		return member.Role != client.RoleVoter || member.Learner
	})
	if !slices.ContainsFunc(voters, func(voter client.Member) bool { return slices.Contains(names, voter.Name) }) {
		return change, nil
	}
	logs := make([]voterLog, len(voters))
	var queries sync.WaitGroup
	for index, voter := range voters {
		queries.Go(func() {
			log := voterLog{name: voter.Name, isRemoved: slices.Contains(names, voter.Name)}
			if log.status = queryStatus(ctx, in.client, voter.Key); log.status.LogIndex > 0 && !log.isUpgraded() {
				log.oldestIndex = probeOldestIndex(ctx, in.config, voter.Name)
			}
			if log.isUpgraded() && log.status.MembersVersion < list.Version {
				log.status.Backfill.IsComplete = false // it has not counted the holders in this list
			}
			logs[index] = log
		})
	}
	queries.Wait()
	return checkRemoval(change, logs)
}

// checkRemoval also checks under an upgraded leader, because a voter of version 1 may lead when change arrives.
func checkRemoval(change client.MemberChange, logs []voterLog) (client.MemberChange, error) {
	if err := checkRemainingLogs(logs); err != nil && !change.Force {
		return change, &exitError{exitNotApplied,
			fmt.Errorf("the removal could lose appended events: %w, or accept the loss with --force", err)}
	}
	isUpgradedLeader := func(log voterLog) bool { return log.status.IsLeader && log.isUpgraded() }
	change.Force = change.Force && slices.ContainsFunc(logs, isUpgradedLeader) // version 1 refuses the field
	return change, nil
}

// checkRemainingLogs fails if the removed voter may have events that no other voter has.
func checkRemainingLogs(logs []voterLog) error {
	var removed voterLog
	var incompleteName string
	hasComplete := false
	remainingIndex := uint64(math.MaxUint64)
	for _, log := range logs {
		switch {
		case log.isRemoved:
			removed = log
		case log.isUpgraded() && log.status.Backfill.IsComplete:
			// It may have found the log only on a majority, of which the removed voter can be the last by now.
			hasComplete = true
			remainingIndex = min(remainingIndex, cmp.Or(log.status.OldestLogIndex, math.MaxUint64))
		case log.isUpgraded():
			incompleteName = log.name
		case log.oldestIndex > 0:
			remainingIndex = min(remainingIndex, log.oldestIndex)
		}
	}
	removedIndex := max(removed.oldestIndex, removed.status.OldestLogIndex)
	switch {
	case remainingIndex <= record.InitialLogIndex+1 || len(logs) == 1: // the leader refuses to remove the last voter
		return nil
	case incompleteName != "" && !hasComplete:
		return fmt.Errorf("%s has not confirmed that it holds the whole log; run `peerlog wait %s` first",
			incompleteName, incompleteName)
	case removedIndex == 0 && !hasComplete:
		return fmt.Errorf("%s does not answer, and no other voter has shown the whole log; start it",
			removed.name)
	case removedIndex > 0 && removedIndex < remainingIndex:
		return fmt.Errorf("only %s has the log from index %d; upgrade it and another voter, and run `peerlog wait` first",
			removed.name, removedIndex)
	default:
		return nil
	}
}

// queryStatus returns the zero value if the node with key does not answer within oldestIndexTimeout.
func queryStatus(ctx context.Context, requester *client.Client, key client.PublicKey) (status node.Status) {
	ctx, cancel := context.WithTimeout(ctx, oldestIndexTimeout)
	defer cancel()
	reply, err := requester.GetStatus(ctx, key)
	if err != nil || json.Unmarshal(reply.Document, &status) != nil {
		return node.Status{}
	}
	return status
}

// probeOldestIndex returns the first log index that the node called name serves to a watch, or 0 if that is unknown.
func probeOldestIndex(ctx context.Context, config client.Config, name string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, oldestIndexTimeout)
	defer cancel()
	config.Node, config.NodeOnly = name, true
	pinned, err := client.New(config)
	if err != nil {
		return 0
	}
	defer pinned.Close()
	const firstIndex = record.InitialLogIndex + 1
	options := []client.WatchOption{client.FromIndex(record.InitialLogIndex), client.ThroughIndex(record.InitialLogIndex)}
	for _, err := range pinned.WatchBatches(ctx, client.Prefix(""), options...) {
		if err != nil {
			availableIndex, _ := getAvailableIndex(err, record.InitialLogIndex)
			return availableIndex
		}
	}
	return firstIndex
}
