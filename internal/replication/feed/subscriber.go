package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/store"
	"github.com/delvane/peerlog/internal/storage/wal"
)

const (
	// readRetryTimeout covers an election or the repair of the tree.
	readRetryTimeout = 3 * time.Second
	readRetryDelay   = 25 * time.Millisecond
)

// SubscriberConfig configures a Subscriber.
type SubscriberConfig struct {
	Transport *transport.Transport
	Log       *wal.Log
	Store     *store.Store
	// Marker may be nil on a relay.
	Marker    *wal.MarkerFile
	ClusterID identity.ClusterID
	// Role is RoleFollower, RoleLeaf or RoleRelay.
	Role membership.Role
	// Seeds are voters or followers, which are trusted until the node has a member list.
	Seeds []identity.Key
	// PinnedUpstream is the member name of a follower that a leaf prefers to the voters, or empty.
	PinnedUpstream string
	// IsMetered keeps a leaf idle whenever it is current, with fewer polls and no standby.
	IsMetered bool
	// FindLANUpstreams, if not nil, returns followers on the same LAN as a leaf, which Transport can then dial.
	FindLANUpstreams func(context.Context) []identity.Key
	// TrustDiskOffline makes a node readable after a reboot without contact with
	// a quorum. It is off because reads then go backwards if the disk was replaced
	// by an old copy. Turn it on for vehicles that must start offline. See
	// journal/feed-tree.md.
	TrustDiskOffline bool
	UnverifiedFlag   UnverifiedFlag
	// UnsyncedFlag is set while a leaf may have shown a position that it has not synced, and so would lose with the power.
	UnsyncedFlag UnverifiedFlag
	// HasFilledDisk means that a full disk has closed the previous store.
	HasFilledDisk bool
	// CheckFullDisk, if not nil, is called regularly in StateDiskFull. Its error stops the Subscriber.
	CheckFullDisk func(context.Context) error
	// CheckFormerLog may be nil.
	CheckFormerLog CheckFormerLogFunc
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Subscriber keeps the store of a follower, a leaf or a relay up to date.
type Subscriber struct {
	receiver   *receiver
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// offlineAdvice says what would have made the store readable with no contact, or is empty. It is set during the start.
	offlineAdvice string

	failOnce sync.Once
	failed   chan struct{}
	err      error // set before failed is closed
}

// StartSubscriber starts to follow the cluster. From then on only the Subscriber
// may change config.Log and config.Store.
func StartSubscriber(config SubscriberConfig) *Subscriber {
	local := &replica{
		log: config.Log, store: config.Store, verifiedIndex: math.MaxUint64,
		marker:           wal.Marker{ClusterID: config.ClusterID, Key: config.Transport.GetFirstKey()},
		isPipelined:      config.Role == membership.RoleFollower,
		syncsOnlyChanges: config.Role == membership.RoleLeaf && !config.TrustDiskOffline,
	}
	if config.Role != membership.RoleRelay {
		local.markerFile, local.unverifiedFlag, local.unsyncedFlag = config.Marker, config.UnverifiedFlag, config.UnsyncedFlag
	}
	s := &Subscriber{receiver: newReceiver(config.Transport, config.Role, config.Seeds, config.Logger, local), failed: make(chan struct{})}
	s.receiver.pinnedName, s.receiver.checkFormerLog = config.PinnedUpstream, config.CheckFormerLog
	s.receiver.idle.isMetered, local.onChange = config.IsMetered, s.receiver.idle.recordActivity
	s.receiver.hasFilledDisk, s.receiver.checkFullDisk = config.HasFilledDisk, config.CheckFullDisk
	if config.Role == membership.RoleLeaf {
		s.receiver.findLANUpstreams = config.FindLANUpstreams
	}
	registerReceiverMetrics(config.Registerer, s.receiver)
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.recoverReplica(ctx, config.TrustDiskOffline); err != nil {
		s.fail(err)
		return s
	}
	s.goroutines.Go(func() {
		if err := s.receiver.run(ctx); !errors.Is(err, context.Canceled) {
			s.fail(err)
		}
	})
	if config.Role != membership.RoleRelay {
		s.goroutines.Go(func() { runNeighbors(ctx, s.receiver, s.fail) })
	}
	if local.markerFile != nil {
		s.goroutines.Go(func() { s.verifyReplica(ctx) })
	}
	return s
}

func (s *Subscriber) recoverReplica(ctx context.Context, trustDisk bool) error {
	local := s.receiver.replica
	// A crash can keep coalesced entries without their commit index. No upstream
	// would send the same ones again, and every one of them is committed.
	if local.store.Position().RaftIndex > 0 && !local.store.Filter().IncludeSystem {
		lastIndex, lastTerm := local.log.Last()
		if err := local.commitOwnLog(ctx, lastIndex, lastTerm); err != nil {
			return err
		}
	}
	if local.markerFile == nil {
		return nil
	}
	marker, isPresent := local.markerFile.Read()
	if isPresent && marker.ClusterID == local.marker.ClusterID && marker.Key == local.marker.Key {
		if err := local.lowerVerifiedIndex(marker.LastIndex); err != nil {
			return err
		}
		return local.unverifiedFlag.store(!local.isVerified.Load())
	}
	raftIndex := local.store.Position().RaftIndex
	if raftIndex == 0 {
		return local.unverifiedFlag.store(true) // the first copy may come from an upstream that is cut off
	}
	if isUnverified, err := local.unverifiedFlag.isSet(); err != nil || isUnverified {
		return err
	}
	isUnsynced, err := local.unsyncedFlag.isSet()
	switch {
	case err != nil:
		return err
	case !trustDisk:
		s.offlineAdvice = "; with trust_disk_offline = true it would serve its data after a reboot"
		if isUnsynced {
			s.offlineAdvice += " that follows its next contact"
		}
		return nil
	case isUnsynced:
		s.offlineAdvice = fmt.Sprintf("; it did not sync its log index before trust_disk_offline was set, so, only to "+
			"serve the same values at a log index that may be lower, delete %s and restart it", local.unsyncedFlag.Path)
		return nil
	default:
		return local.lowerVerifiedIndex(raftIndex)
	}
}

// verifyReplica obtains one ReadIndex, which bounds whatever this node has shown before.
func (s *Subscriber) verifyReplica(ctx context.Context) {
	for local := s.receiver.replica; !local.isVerified.Load() && ctx.Err() == nil; {
		// A round trip may exceed the timeout of ReadIndex.
		if raftIndex, err := s.receiver.reads.request(ctx); err == nil {
			if err := local.lowerVerifiedIndex(raftIndex); err != nil {
				s.fail(err)
			}
			return
		}
		_ = syncutil.Sleep(ctx, readRetryDelay) // the loop checks ctx
	}
}

func (s *Subscriber) fail(err error) {
	s.failOnce.Do(func() {
		s.err = err
		close(s.failed)
		s.receiver.suspendChildren()
		s.cancel()
	})
}

// ReadIndex returns a raft index that covers every write acknowledged before
// the call. The store of a follower or a leaf reaches it without further delay
// for coalescing. The error is ctx's or has protocol.CodeUnavailable.
func (s *Subscriber) ReadIndex(ctx context.Context) (uint64, error) {
	retryCtx, cancel := context.WithTimeout(ctx, readRetryTimeout)
	defer cancel()
	for {
		raftIndex, err := s.receiver.reads.request(retryCtx)
		if err == nil {
			return raftIndex, nil
		}
		if syncutil.Sleep(retryCtx, readRetryDelay) != nil {
			if ctx.Err() != nil {
				return 0, ctx.Err()
			}
			return 0, protocol.Errorf(protocol.CodeUnavailable, "no quorum confirmed the read within %v: %s", readRetryTimeout, cmp.Or(s.GetStatus().Error, err.Error()))
		}
	}
}

// CheckReadable returns nil if the store is at least as new as anything that
// this node has ever shown. The error has protocol.CodeUnavailable.
func (s *Subscriber) CheckReadable() error {
	local := s.receiver.replica
	if err := s.Err(); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the feed has failed: %v", err)
	}
	if local.isVerified.Load() || (s.receiver.role == membership.RoleRelay && local.store.Members() != nil) {
		return nil
	}
	status := s.GetStatus()
	cause := cmp.Or(status.Error, fmt.Sprintf("the feed state is %s", status.State))
	return protocol.Errorf(protocol.CodeUnavailable, "the node has not caught up since its start: %s%s",
		cause, s.offlineAdvice)
}

// GetStaleness returns a duration such that the store reflects every write to
// its keys that was acknowledged at least that long ago, or UnknownStaleness.
func (s *Subscriber) GetStaleness() time.Duration { return s.receiver.freshness.getStaleness() }

// GetStatus returns the state of the subscription.
func (s *Subscriber) GetStatus() Status { return s.receiver.getStatus() }

// Failed is closed once the Subscriber has stopped for good: the disk has failed, or Err wraps ErrDiverged.
func (s *Subscriber) Failed() <-chan struct{} { return s.failed }

// Err returns the cause of the failure, or nil.
func (s *Subscriber) Err() error {
	select {
	case <-s.failed:
		return s.err
	default:
		return nil
	}
}

// Close returns once the Subscriber no longer uses the log, the store or the marker.
func (s *Subscriber) Close() {
	s.cancel()
	s.goroutines.Wait()
	if err := s.receiver.replica.waitForApply(); err != nil {
		s.fail(err)
	}
	s.receiver.replica.syncPosition()
}
