package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/consumergroup"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/lock"
)

const (
	defaultPartitionCount = 16
	defaultMemberTTL      = 10 * time.Second
	rejoinDelay           = 250 * time.Millisecond
)

// Group describes a consumer group. Its members need read and write grants for the prefix "peerlog-group/NAME/".
type Group struct {
	// Name has up to 128 letters, digits, dots, hyphens and underscores.
	Name string
	// PartitionCount is the most members that can work at once: 16 by default, and at most 256.
	PartitionCount int
	// KeySegmentCount, if not 0, puts the keys that share that many leading segments into one partition.
	// With 2, all events under "truck/7/" are handled in order.
	KeySegmentCount int
	// TTL is the time after which the others take over the partitions of this member. The default is 10 s.
	TTL time.Duration
}

// ConsumeGroup is like [Client.ConsumeLog] for one member of a group, whose members share the events of keys.
// Each key belongs to one partition, and each partition to one member at a time. handle gets the events of a partition
// in order, and is called concurrently for different partitions.
//
// The operations that handle returns apply exactly once for each event, also if members crash, pause, join or leave.
// All members must select the same events, with the same PartitionCount and KeySegmentCount. options set the start
// only of a partition that has no cursor yet, and cannot set an end.
//
// A member leaves while the node that it reads from is down or cut off. It joins again after an outage, a lack of space
// or the loss of its lease. It runs until ctx ends, handle fails, or there is an error that time does not resolve, such
// as [ErrCompacted]. Then its partitions pass to the other members.
func (c *Client) ConsumeGroup(
	ctx context.Context, group Group, keys Range, handle func(Event) ([]Op, error), options ...WatchOption,
) error {
	group.PartitionCount = cmp.Or(group.PartitionCount, defaultPartitionCount)
	group.TTL = cmp.Or(group.TTL, defaultMemberTTL)
	if err := group.validate(keys, options); err != nil {
		return err
	}
	configIndex, err := c.createGroup(ctx, group, collectWatchOptions(keys, options))
	if err != nil {
		return err
	}
	order := c.NewOrder()
	defer order.closeInBackground()
	configKey := consumergroup.MakePrefix(group.Name, consumergroup.KindConfig)
	monitor := c.startReadNodeMonitor(ctx, configKey, group.TTL)
	defer func() { monitor.cancel(nil) }()
	for {
		member := groupMember{
			client: c, group: group, configIndex: configIndex, order: order, keys: keys, options: options,
			handle: monitor.wrapHandler(markHandlerErrors(handle)),
		}
		err := member.run(monitor.ctx)
		if failure, isFromHandler := errors.AsType[handlerError](err); isFromHandler {
			return failure.error
		}
		if ctx.Err() == nil && !isResolvedByRejoining(err) {
			return err
		}
		if err := syncutil.Sleep(ctx, rejoinDelay); err != nil {
			return err
		}
		if monitor.ctx.Err() != nil {
			monitor = c.startReadNodeMonitor(ctx, configKey, group.TTL)
		}
	}
}

// handlerError ends a member whatever its cause.
type handlerError struct{ error }

func markHandlerErrors(handle func(Event) ([]Op, error)) func(Event) ([]Op, error) {
	return func(event Event) ([]Op, error) {
		operations, err := handle(event)
		if err != nil {
			return nil, handlerError{err}
		}
		return operations, nil
	}
}

func isResolvedByRejoining(err error) bool {
	return !errors.Is(err, ErrClosed) &&
		(isTemporary(err) || matchesAny(err, errMembershipLost, ErrCompareFailed, ErrLocked))
}

// isTemporary reports whether time resolves err, by the table that locks and waiting claims use too.
func isTemporary(err error) bool {
	return lock.IsTransient(err)
}

func (g *Group) validate(keys Range, options []WatchOption) error {
	request := collectWatchOptions(keys, options)
	switch err := consumergroup.ValidateName(g.Name); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	case g.PartitionCount < 1 || g.PartitionCount > protocol.MaxPartitionCount:
		return fmt.Errorf("%w: the partition count is %d, expected 1 to %d",
			ErrInvalidArgument, g.PartitionCount, protocol.MaxPartitionCount)
	case g.KeySegmentCount < 0:
		return fmt.Errorf("%w: the key segment count is %d, expected 0 or more", ErrInvalidArgument, g.KeySegmentCount)
	case request.hasEnd:
		return fmt.Errorf("%w: a consumer group takes no ThroughIndex", ErrInvalidArgument)
	}
	return cmp.Or(
		checkTTL(g.TTL),
		convertError(request.Filter.Validate(request.KeyRange), false),
		checkNotSelected(consumergroup.MakeKey(g.Name, consumergroup.KindCursor, 0), keys, options))
}

// createGroup stores the configuration, or verifies that the stored one is equal. It returns the key's create index.
func (c *Client) createGroup(ctx context.Context, group Group, request *watchOptions) (configIndex uint64, err error) {
	selection := request.String()
	if request.Filter.Pattern != "" {
		selection += fmt.Sprintf(", matching %q", request.Filter.Pattern)
	}
	if request.OmitPuts {
		selection += ", only appended"
	}
	config, _ := json.Marshal(consumergroup.Config{ // it has no field that can fail
		PartitionCount:  group.PartitionCount,
		KeySegmentCount: group.KeySegmentCount,
		Selection:       selection,
	})
	key := consumergroup.MakePrefix(group.Name, consumergroup.KindConfig)
	result, err := c.Txn(ctx, Txn{
		If:   []Compare{Missing(key), newCursorMarker(key)},
		Then: []Op{OpPut(key, config)},
		Else: []Op{OpGet(key)},
	})
	if err != nil || result.Succeeded {
		return result.LogIndex, err
	}
	stored := result.Results[0].KeyValues[0]
	if !bytes.Equal(stored.Value, config) {
		return 0, fmt.Errorf("%w: the group %q has the configuration %s, and this member has %s; use another name",
			ErrInvalidArgument, group.Name, stored.Value, config)
	}
	return stored.CreateIndex, nil
}
