package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/rpc"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/testkit/history"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

const (
	// EventSuffix ends the topic of every recorded append.
	EventSuffix    = "event"
	appendInterval = 50 * time.Millisecond
	// eventTruckCount is the number of leaves whose prefixes get events.
	eventTruckCount = 4
	// maxConcurrentEventReads bounds the nodes that scan their logs at one time.
	maxConcurrentEventReads = 16
)

// AppendRecorded makes one attempt to append an event to a topic within prefix, and records it in log.
func AppendRecorded(
	ctx context.Context, sender *client.Client, log *history.AppendLog, prefix string, writeID uint64,
) error {
	finish := log.Begin(prefix+EventSuffix, writeID)
	logIndex, err := sender.Append(ctx, prefix+EventSuffix, NewValue(writeID))
	finish(GetOutcome(err), logIndex)
	return err
}

// EventSource is a node whose appended events are checked.
type EventSource struct {
	Member membership.Member
	// Client must read only from this node.
	Client         *client.Client
	Prefix         string
	RetentionBytes int64
	JoinIndex      uint64 // see history.EventRead
	// ChecksFloor requires a voter to have every acknowledged event above the retention floor, even if its log is full.
	ChecksFloor bool
}

// VerifyEvents reads the events through throughIndex from every source. A violation is final.
// The error is that of a read, or names an event that a node lacks; both may pass.
func VerifyEvents(
	ctx context.Context, log *history.AppendLog, sources []EventSource, throughIndex uint64,
) (eventCount int, violations []history.Violation, err error) {
	reads := make([]history.EventRead, len(sources))
	var readers errgroup.Group
	readers.SetLimit(maxConcurrentEventReads)
	for index, source := range sources {
		readers.Go(func() (err error) {
			if reads[index], err = source.readEvents(ctx, throughIndex); err != nil {
				return fmt.Errorf("read the log of %s: %w", source.Member.Name, err)
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return 0, nil, err
	}
	for _, read := range reads {
		eventCount += len(read.Events)
	}
	appends := log.List()
	return eventCount, history.CheckEventReads(appends, reads), history.FindMissingEvent(appends, reads)
}

// readEvents continues after each range that the node refuses, at the index that the error names.
func (s EventSource) readEvents(ctx context.Context, throughIndex uint64) (history.EventRead, error) {
	read := history.EventRead{
		Node: s.Member.Name, Prefix: s.Prefix, ThroughIndex: throughIndex,
		IsVoter: s.Member.Role == membership.RoleVoter, JoinIndex: s.JoinIndex,
	}
	watchCtx := rpc.WithWatchNode(ctx, s.Member.Key) // the node's own refusals, whatever the voters hold
	for nextIndex := uint64(1); nextIndex <= throughIndex; {
		var err error
		nextIndex, err = s.readRange(watchCtx, &read, nextIndex)
		if err == nil {
			break
		}
		refusal, isTyped := errors.AsType[*client.Error](err)
		if !isTyped || !errors.Is(err, client.ErrCompacted) || refusal.OldestIndex <= nextIndex {
			return read, err
		}
		read.Refused = append(read.Refused, history.IndexRange{First: nextIndex, Last: refusal.OldestIndex - 1})
		nextIndex = refusal.OldestIndex
	}
	reply, err := s.Client.GetStatus(ctx, s.Member.Key)
	if err != nil {
		return read, err
	}
	var status node.Status
	err = json.Unmarshal(reply.Document, &status)
	// Retention drops whole segments, and a test's segment can be a quarter of the limit.
	read.IsFull = status.LogBytes >= s.RetentionBytes/2
	if policy := status.Retention; s.ChecksFloor && policy != nil && policy.Bytes != 0 {
		read.FloorIndex = new(policy.FloorLogIndex)
	}
	return read, err
}

// readRange adds the events from fromIndex on to read, and returns the index after the last response.
func (s EventSource) readRange(ctx context.Context, read *history.EventRead, fromIndex uint64) (uint64, error) {
	options := []client.WatchOption{
		client.FromIndex(fromIndex), client.ThroughIndex(read.ThroughIndex), client.OnlyAppended(),
	}
	for batch, err := range s.Client.WatchBatches(ctx, client.Prefix(s.Prefix), options...) {
		if err != nil {
			return fromIndex, err
		}
		for _, event := range batch.Events {
			if strings.HasSuffix(event.Key, EventSuffix) {
				version := ParseVersion(event.Value, event.ModIndex, 0)
				read.Events = append(read.Events, history.Event{Key: event.Key, Version: version, IsAppended: true})
			}
		}
		fromIndex = max(fromIndex, batch.LogIndex+1)
	}
	return fromIndex, nil
}

// sendAppends is the part of the load that appends events.
func (l *load) sendAppends(ctx context.Context, sender *client.Client) {
	for count := 0; sleepUntilDone(ctx, appendInterval); count++ {
		prefix := inventory.GetLeafPrefix(count%eventTruckCount + 1)
		_ = AppendRecorded(ctx, sender, &l.appends, prefix, lastWriteID.Add(1)) // the record has the outcome
	}
}

// verifyEvents requires every replica to have the load's events, as far as retention allows.
// A follower or a leaf may start later, unless it is one of founders.
func (r *Run) verifyEvents(founders ...*Node) {
	if r.load == nil || r.externalClient != nil {
		return
	}
	var sources []EventSource
	for _, n := range r.GetReplicas() {
		source := r.newEventSource(n)
		defer source.Client.Close()
		if !slices.Contains(founders, n) {
			source.JoinIndex = math.MaxUint64
		}
		sources = append(sources, source)
	}
	throughIndex := r.WaitForWrites()
	r.WaitUntil("every replica has the appended events", func(ctx context.Context) error {
		eventCount, violations, err := VerifyEvents(ctx, &r.load.appends, sources, throughIndex)
		for _, violation := range violations {
			r.Failf(violation.Check, "%s", violation.Message)
		}
		if err == nil {
			r.SetFigure("events_read_from_replicas", eventCount)
		}
		return err
	})
}

func (r *Run) newEventSource(n *Node) EventSource {
	config, err := node.LoadConfig(n.ConfigPath)
	r.Must(err)
	source := EventSource{
		Member: n.Member, Client: r.newNodeClient(n), Prefix: RecordedPrefix,
		RetentionBytes: cmp.Or(config.RetentionBytes, store.LeafRetentionBytes),
	}
	if n.Role == membership.RoleLeaf {
		source.Prefix = n.GetReadPrefixes()[0]
	}
	return source
}
