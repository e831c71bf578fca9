package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/consumergroup"
)

// idlePartitionInterval is idleCursorInterval for a group. It bounds the lag that an idle group appears to have.
const idlePartitionInterval = 10 * time.Second

var errMembershipLost = errors.New("the membership in the consumer group has ended")

// groupMember is one membership, which lasts as long as its lease.
//
// Exactly-once delivery does not depend on the assignment: each commit requires the owner key and the previous cursor.
type groupMember struct {
	client *Client
	group  Group
	// configIndex is the create index of the group's configuration.
	configIndex uint64
	order       *Order
	keys        Range
	options     []WatchOption
	handle      func(Event) ([]Op, error)

	lease *Lease
	// view has the member keys and the owner keys.
	view *Mirror
}

// run always returns an error.
func (m *groupMember) run(parent context.Context) (err error) {
	if parent.Err() != nil {
		return context.Cause(parent)
	}
	m.lease, err = m.client.NewLease(parent, m.group.TTL)
	if errors.Is(err, ErrLeaseNotFound) { // it expired before the result of the grant arrived
		return errMembershipLost
	}
	if err != nil {
		return cmp.Or(context.Cause(parent), err)
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer func() {
		cancel(nil)
		_ = m.lease.Revoke(ctx) // the client repeats it, and the lease expires anyway
	}()
	defer context.AfterFunc(m.lease.Context(), func() { cancel(errMembershipLost) })()
	err = m.join(ctx)
	if err == nil {
		defer m.view.Close()
		var workers sync.WaitGroup
		cancel(m.rebalance(ctx, cancel, &workers))
		workers.Wait()
	}
	err = cmp.Or(context.Cause(ctx), err)
	if errors.Is(err, ErrLeaseNotFound) && m.isLeaseGone(parent) { // otherwise an effect names another lease
		return errMembershipLost
	}
	return err
}

func (m *groupMember) isLeaseGone(ctx context.Context) bool {
	_, err := m.client.RenewLease(ctx, m.lease.ID())
	return err != nil
}

func (m *groupMember) makeMemberKey() string {
	return consumergroup.MakeKey(m.group.Name, consumergroup.KindMember, m.lease.ID())
}

func (m *groupMember) join(ctx context.Context) error {
	configKey := consumergroup.MakePrefix(m.group.Name, consumergroup.KindConfig)
	isSameGroup := If(CreateIndex(configKey).Equal(m.configIndex))
	_, err := m.client.Put(ctx, m.makeMemberKey(), nil, WithLease(m.lease.ID()), isSameGroup)
	if errors.Is(err, ErrCompareFailed) { // without its cursors, the member would repeat every effect
		return fmt.Errorf("%w: the group %q was deleted", ErrKeyNotFound, m.group.Name)
	}
	if err != nil {
		return err
	}
	leasedKeys := Between(
		consumergroup.MakePrefix(m.group.Name, consumergroup.KindMember),
		consumergroup.MakePrefix(m.group.Name, consumergroup.KindOwner)+"0") // '0' follows '/'
	m.view, err = m.client.NewMirror(ctx, leasedKeys)
	return err
}

// partitionWorker acquires, consumes and releases one partition.
type partitionWorker struct {
	stopReading context.CancelFunc
	finished    chan struct{}
}

// rebalance keeps one worker for each assigned partition until ctx ends. A worker reports its error to fail.
func (m *groupMember) rebalance(ctx context.Context, fail context.CancelCauseFunc, running *sync.WaitGroup) error {
	workers := make([]*partitionWorker, m.group.PartitionCount)
	workerExits := make(chan struct{}, 1)
	for {
		viewChanged := m.view.getChangeSignal()
		page, err := m.view.List()
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(page.KeyValues, func(stored KeyValue) bool { return stored.Key == m.makeMemberKey() }) {
			return errMembershipLost
		}
		for partition, owner := range assignPartitions(page.KeyValues, m.group.PartitionCount) {
			worker := workers[partition]
			isRunning := worker != nil && !isClosed(worker.finished)
			switch isAssigned := owner == m.lease.ID(); {
			case isRunning && !isAssigned:
				worker.stopReading()
			case !isRunning && isAssigned:
				readCtx, stopReading := context.WithCancel(ctx)
				worker = &partitionWorker{stopReading: stopReading, finished: make(chan struct{})}
				workers[partition] = worker
				running.Go(func() {
					if err := m.ownPartition(readCtx, ctx, partition); err != nil {
						fail(err)
					}
					stopReading()
					close(worker.finished)
					syncutil.Notify(workerExits)
				})
			}
		}
		select {
		case <-viewChanged:
		case <-workerExits:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

// ownPartition consumes partition until readCtx ends, and releases it once its effects have committed.
// It returns nil only after the view has caught up, so the next assignment does not start it again in vain.
func (m *groupMember) ownPartition(readCtx, ctx context.Context, partition int) error {
	ownerKey := consumergroup.MakeKey(m.group.Name, consumergroup.KindOwner, partition)
	acquired, err := m.client.Txn(ctx, Txn{
		// A key with no lease, as after an import, has no owner.
		If:   []Compare{LeaseOf(ownerKey).Equal(0), Exists(m.makeMemberKey())},
		Then: []Op{OpPut(ownerKey, nil).WithLease(m.lease.ID())},
		Else: []Op{OpGet(ownerKey)},
	})
	switch {
	case err != nil:
		return err
	case !acquired.Succeeded && (len(acquired.Results[0].KeyValues) == 0 || acquired.Results[0].KeyValues[0].Lease == 0):
		return errMembershipLost
	case !acquired.Succeeded:
		return m.view.WaitForIndex(ctx, acquired.Results[0].KeyValues[0].ModIndex)
	}
	guard := ModIndex(ownerKey).Equal(acquired.LogIndex)
	err = m.newConsumer(partition, guard).run(readCtx, ctx)
	if isStopped := readCtx.Err() != nil && errors.Is(err, context.Canceled); !isStopped {
		return err
	}
	released, err := m.client.Delete(ctx, ownerKey, If(guard))
	if err != nil {
		return err
	}
	return m.view.WaitForIndex(ctx, released.LogIndex)
}

func (m *groupMember) newConsumer(partition int, guard Compare) *consumer {
	selectPartition := func(request *watchOptions) {
		request.Filter.PartitionCount = uint64(m.group.PartitionCount)
		request.Filter.Partition = uint64(partition)
		request.Filter.KeySegmentCount = uint64(m.group.KeySegmentCount)
	}
	return &consumer{
		keys:    m.keys,
		options: append([]WatchOption{WithProgress(idlePartitionInterval), selectPartition}, m.options...),
		handle:  m.handle,
		target: commitTarget{
			client:          m.client,
			order:           m.order,
			cursorKey:       consumergroup.MakeKey(m.group.Name, consumergroup.KindCursor, partition),
			guards:          []Compare{guard},
			maxPendingBytes: maxUncommittedBytes / m.group.PartitionCount,
		},
	}
}

// assignPartitions returns the member that should own each partition, given the member keys and owner keys.
// The shares differ by at most one, and a member keeps its partitions up to its share. A partition that its owner
// must first release gets 0.
func assignPartitions(leasedKeys []KeyValue, partitionCount int) []LeaseID {
	var members []KeyValue
	owners := make([]LeaseID, partitionCount)
	for _, stored := range leasedKeys {
		switch key, isValid := consumergroup.ParseKey(stored.Key); {
		case !isValid || stored.Lease == 0:
		case key.Kind == consumergroup.KindMember:
			members = append(members, stored)
		case key.Partition < partitionCount:
			owners[key.Partition] = stored.Lease
		}
	}
	// The oldest members get the larger shares, so a member that joins raises no other's.
	slices.SortStableFunc(members, func(a, b KeyValue) int { return cmp.Compare(a.CreateIndex, b.CreateIndex) })
	assigned := make([]LeaseID, partitionCount)
	for rank, member := range members {
		share := partitionCount / len(members)
		if rank < partitionCount%len(members) {
			share++
		}
		for _, currentOwner := range [...]LeaseID{member.Lease, 0} {
			for partition, owner := range owners {
				if share > 0 && owner == currentOwner && assigned[partition] == 0 {
					assigned[partition] = member.Lease
					share--
				}
			}
		}
	}
	return assigned
}
