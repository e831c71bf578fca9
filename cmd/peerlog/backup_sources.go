package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/replication/backup"
)

const (
	// voterStatusTimeout is how long a silent voter delays a backup while no other one is complete.
	voterStatusTimeout = 2 * time.Second
	// A backup waits salvageTimeout for a voter that copies entries from its damaged log, and then
	// backfillTimeout for the voters to copy what they lack from each other.
	salvageTimeout, backfillTimeout = time.Minute, 5 * time.Second
	voterStatusInterval             = 200 * time.Millisecond
)

// selectEventSources waits briefly for a complete voter. With a retention floor, each of request.EventSources knows
// whether it is complete, so they all stay. Without one, only those with the longest log do.
func selectEventSources(
	ctx context.Context, requester *rpc.Client, members *membership.List, request *backup.Request,
) error {
	voters := listFullVoters(members)
	salvageDeadline, deadline := time.Now().Add(salvageTimeout), time.Now().Add(backfillTimeout)
	for {
		statuses := queryVoterStatuses(ctx, requester, voters)
		var err error
		var hasFloor, isSalvaging bool
		for _, status := range statuses {
			if isCompleteAboveFloor(status) {
				return nil
			}
			hasFloor = hasFloor || (status.Retention != nil && status.Retention.Bytes != 0)
			isSalvaging = isSalvaging || (status.IsReady && status.IsSalvagePending)
		}
		if !hasFloor {
			if err = selectLongestLogs(request, voters, statuses); err == nil {
				return nil
			}
		}
		if isSalvaging && time.Now().Before(salvageDeadline) {
			deadline = time.Now().Add(backfillTimeout)
		}
		if time.Now().After(deadline) {
			return err // with a floor, each source names what it lacks
		}
		if err := syncutil.Sleep(ctx, voterStatusInterval); err != nil {
			return err
		}
	}
}

func canSendEvents(status node.Status) bool {
	return status.IsReady && !status.IsSalvagePending && status.Backfill != nil && status.Backfill.IsComplete
}

func isCompleteAboveFloor(status node.Status) bool {
	return canSendEvents(status) && status.Retention != nil && status.Retention.Bytes != 0
}

// selectLongestLogs is for a cluster without a floor, in which each voter deletes by its own limits. It keeps the
// sources that reach back as far as any voter. A silent voter may have the whole log.
func selectLongestLogs(
	request *backup.Request, voters []*membership.Member, statuses map[identity.Key]node.Status,
) error {
	holderName, oldestIndex := "", uint64(math.MaxUint64)
	for _, voter := range voters {
		status, hasAnswered := statuses[voter.Key]
		heldIndex := status.OldestLogIndex
		if !hasAnswered || heldIndex == 0 || status.IsSalvagePending {
			heldIndex = record.InitialLogIndex + 1
		}
		if heldIndex < oldestIndex {
			holderName, oldestIndex = voter.Name, heldIndex
		}
	}
	canSend := func(source identity.Key) bool {
		status := statuses[source]
		return canSendEvents(status) && status.OldestLogIndex > 0 && status.OldestLogIndex <= oldestIndex
	}
	if !slices.ContainsFunc(request.EventSources, canSend) {
		return fmt.Errorf("%w: the cluster has no retention floor yet, and %s, which may have the oldest ones, "+
			"is down or not ready", backup.ErrNoEventSource, holderName)
	}
	request.VotersOldestIndex = oldestIndex
	request.EventSources = slices.DeleteFunc(request.EventSources, func(source identity.Key) bool {
		isVoter := slices.ContainsFunc(voters, func(voter *membership.Member) bool { return voter.Key == source })
		return isVoter && !canSend(source) // any other source compares its log with VotersOldestIndex
	})
	return nil
}

// queryVoterStatuses returns the status of each of voters that answers in time. It ends early once one is complete.
func queryVoterStatuses(
	ctx context.Context, requester *rpc.Client, voters []*membership.Member,
) map[identity.Key]node.Status {
	ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
	defer cancel()
	statuses := map[identity.Key]node.Status{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, voter := range voters {
		queries.Go(func() {
			response, err := requester.OnNode(voter.Key).Execute(ctx, &protocol.Request{Kind: protocol.KindGetStatus})
			var status node.Status
			if err != nil || json.Unmarshal(response.Status, &status) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			statuses[voter.Key] = status
			if isCompleteAboveFloor(status) {
				cancel()
			}
		})
	}
	queries.Wait()
	return statuses
}
