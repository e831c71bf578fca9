package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// A leader of protocol version 1 does not check who holds the older log, so the client does that for it.

// voterQueryTimeout is how long a silent voter delays the removal of a voter at cluster version 1.
const voterQueryTimeout = 2 * time.Second

// voterStatus has the fields of a node's status that the check needs.
type voterStatus struct {
	ClusterVersion version.Protocol `json:"cluster_version"`
	LogIndex       uint64           `json:"log_index"`
	OldestLogIndex uint64           `json:"oldest_log_index"`
	MembersVersion uint64           `json:"members_version"`
	Backfill       *backfillStatus  `json:"backfill"`
}

type backfillStatus struct {
	protocol.LogReport
	IsComplete bool `json:"complete"`
}

// isUpgraded relies on the first release, whose status has no backfill.
func (s voterStatus) isUpgraded() bool { return s.Backfill != nil }

// voterLog is what one voter says about its log.
type voterLog struct {
	name      string
	key       PublicKey
	isRemoved bool // by the change that is checked
	// status is zero if the voter has not answered.
	status voterStatus
	// oldestIndex is the first log index that a voter of protocol version 1 serves, or 0 if that is unknown.
	oldestIndex uint64
	// isStartHidden means that oldestIndex is that of an etcd Compact, so the log may reach further back.
	isStartHidden bool
}

// prepareRemoval returns the change to send, or an error if a leader of version 1 would lose events by it.
// It also checks under an upgraded leader, because a voter of version 1 may lead when change arrives.
func (c *Client) prepareRemoval(ctx context.Context, change MemberChange) (MemberChange, error) {
	if len(change.Remove) == 0 || c.rpc.GetKnownClusterVersion() > version.V1 {
		return change, nil
	}
	leader, err := queryStatus(ctx, c.rpc.OnLeader())
	if err != nil || leader.ClusterVersion > version.V1 {
		return change, err
	}
	if change.Force {
		change.Force = leader.isUpgraded() // version 1 refuses the field
		return change, nil
	}
	logs, err := c.queryVoterLogs(ctx, change.Remove)
	if err != nil || len(logs) == 0 {
		return change, err
	}
	if err := checkRemainingLogs(logs); err != nil {
		return change, protocol.Errorf(protocol.CodeMembershipRefused,
			"the removal could lose appended events: %v, or accept the loss with --force", err)
	}
	return change, nil
}

// queryVoterLogs returns nothing if removedNames has no voter, or if the leader will deny this client the change.
func (c *Client) queryVoterLogs(ctx context.Context, removedNames []string) ([]voterLog, error) {
	request := &protocol.Request{Kind: protocol.KindListMembers}
	response, err := c.rpc.OnLeader().Execute(ctx, request)
	if err == nil {
		err = checkResponse(request, response)
	}
	if err != nil {
		return nil, err
	}
	list := response.Members
	voters := slices.DeleteFunc(list.FilterByRole(RoleVoter), func(voter *Member) bool { return voter.Learner })
	isRemoved := func(voter *Member) bool { return slices.Contains(removedNames, voter.Name) }
	self := list.FindByKey(c.transport.Self())
	if self == nil || !self.IsAdmin() || !slices.ContainsFunc(voters, isRemoved) {
		return nil, nil
	}
	logs := make([]voterLog, len(voters))
	var queries sync.WaitGroup
	for index, voter := range voters {
		queries.Go(func() {
			log := voterLog{name: voter.Name, key: voter.Key, isRemoved: isRemoved(voter)}
			target := c.rpc.OnNode(voter.Key)
			statusCtx, cancel := context.WithTimeout(ctx, voterQueryTimeout)
			defer cancel()
			log.status, _ = queryStatus(statusCtx, target) // the zero status stands for a silent voter
			if log.status.LogIndex > 0 && !log.status.isUpgraded() {
				prefixes := self.GetReadPrefixes()
				log.oldestIndex, log.isStartHidden = probeOldestIndex(ctx, target, prefixes, log.status.LogIndex)
			}
			if log.status.isUpgraded() && log.status.MembersVersion < list.Version() {
				log.status.Backfill.IsComplete = false // it has not counted the holders in this list
			}
			logs[index] = log
		})
	}
	queries.Wait()
	return logs, cmp.Or(ctx.Err(), context.Cause(c.ctx))
}

// checkRemainingLogs fails if the removed voter may have events that no other voter has.
func checkRemainingLogs(logs []voterLog) error {
	var removed voterLog
	var incompleteName string
	var reports []protocol.LogReport
	hasComplete := false
	remainingIndex := uint64(math.MaxUint64)
	for _, log := range logs {
		switch {
		case log.isRemoved:
			removed = log
		case log.status.isUpgraded() && log.status.Backfill.IsComplete:
			// It may have found the log only on a majority, of which the removed voter can be the last by now.
			hasComplete, reports = true, append(reports, log.status.Backfill.LogReport)
			remainingIndex = min(remainingIndex, cmp.Or(log.status.OldestLogIndex, math.MaxUint64))
		case log.status.isUpgraded():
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
	case removed.isStartHidden && !hasComplete:
		return fmt.Errorf("an etcd Compact hides how far back the log of %s reaches; "+
			"upgrade another voter and run `peerlog wait` first", removed.name)
	case removedIndex == 0 && !hasComplete && removed.status.LogIndex > 0:
		return fmt.Errorf("%s has not shown its log to a watch; try again with a read grant", removed.name)
	case removedIndex == 0 && !hasComplete:
		return fmt.Errorf("%s does not answer, and no other voter has shown the whole log; start it",
			removed.name)
	case removedIndex == 0 && protocol.HasLongestLog(removed.key, reports):
		return fmt.Errorf("%s does not answer, and had a longer log than the other voters; start it", removed.name)
	case removedIndex > 0 && removedIndex < remainingIndex:
		return fmt.Errorf("only %s has the log from index %d; upgrade it and another voter, and run `peerlog wait` first",
			removed.name, removedIndex)
	default:
		return nil
	}
}

func queryStatus(ctx context.Context, target rpc.Target) (status voterStatus, err error) {
	response, err := target.Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
	if err != nil {
		return voterStatus{}, err
	}
	if err := json.Unmarshal(response.Status, &status); err != nil {
		return voterStatus{}, fmt.Errorf("decode a voter's status: %w", err)
	}
	return status, nil
}

// probeOldestIndex returns the fields of voterLog with the same names, for a voter of protocol version 1.
func probeOldestIndex(
	ctx context.Context, target rpc.Target, readPrefixes Prefixes, lastIndex uint64,
) (oldestIndex uint64, isStartHidden bool) {
	if len(readPrefixes) == 0 {
		return 0, false
	}
	keys := protocol.NewPrefixRange([]byte(readPrefixes[0]))
	firstIndex := probeWatch(ctx, target, keys, record.InitialLogIndex+1, lastIndex)
	if firstIndex <= record.InitialLogIndex+1 {
		return firstIndex, false
	}
	// A refusal names the index of an etcd Compact even if the log starts later.
	if laterIndex := probeWatch(ctx, target, keys, firstIndex, lastIndex); laterIndex != firstIndex {
		return laterIndex, false
	}
	// After a Compact, the refusal of a read names the same index. Otherwise it names the start of the history window.
	ctx, cancel := context.WithTimeout(ctx, voterQueryTimeout)
	defer cancel()
	read := protocol.Operation{
		Kind: protocol.OperationRange, KeyRange: keys,
		Range: &protocol.RangeOptions{AtIndex: record.InitialLogIndex, CountOnly: true},
	}
	txn := &protocol.Txn{Then: []protocol.Operation{read}}
	_, err := target.Execute(ctx, &protocol.Request{Kind: protocol.KindTxn, Txn: txn})
	readIndex := getAvailableIndex(err, record.InitialLogIndex)
	return firstIndex, readIndex == firstIndex || readIndex == 0
}

// probeWatch returns getAvailableIndex for a watch from startIndex.
func probeWatch(ctx context.Context, target rpc.Target, keys protocol.KeyRange, startIndex, lastIndex uint64) uint64 {
	if startIndex > lastIndex { // the watch would wait for the next write
		return startIndex
	}
	ctx, cancel := context.WithTimeout(ctx, voterQueryTimeout)
	defer cancel()
	request := &protocol.WatchRequest{KeyRange: keys, StartIndex: startIndex, EndIndex: startIndex}
	err := target.Watch(ctx, request, func(*protocol.WatchResponse) error { return nil })
	return getAvailableIndex(err, startIndex)
}

// getAvailableIndex returns requestedIndex if err is nil, the index that a refusal as compacted names, or else 0.
func getAvailableIndex(err error, requestedIndex uint64) uint64 {
	if err == nil {
		return requestedIndex
	}
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.Code == protocol.CodeCompacted {
		return refusal.Index
	}
	return 0
}
