package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/replication/backup"
	"github.com/delvane/peerlog/internal/replication/snapshot"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/disk"
	"github.com/delvane/peerlog/internal/storage/store"
)

// These are below the command's timeout, after which a node counts as absent.
const (
	// probeTimeout bounds the connection attempts for Query.Peers, which run concurrently.
	probeTimeout = 3 * time.Second
	// measureTimeout bounds the scan for Storage.LeasedBytes.
	measureTimeout = 2 * time.Second
)

// Query selects the parts of a Report that take time. A node of protocol version 3 ignores it.
type Query struct {
	// IncludesStorage asks for Report.Storage, in which HoldsMissingEvents refers to MissingEvents.
	IncludesStorage bool                `json:"includes_storage"`
	MissingEvents   []backup.IndexRange `json:"missing_events"`
	// Peers asks for Report.IsReachable.
	Peers []Peer `json:"peers"`
}

// Peer is a node to connect to.
type Peer struct {
	Key       identity.Key `json:"key"`
	Addresses []string     `json:"addresses"`
}

// Storage describes the disks of a voter or follower.
type Storage struct {
	DataVolume  Volume `json:"data_volume"`
	StateVolume Volume `json:"state_volume"`
	LogVolume   Volume `json:"log_volume"`
	// LeasedBytes is the result of kv.MeasureLeasedBytes, or else the size of all keys.
	LeasedBytes int64     `json:"leased_bytes"`
	Segments    []Segment `json:"segments"`
	// HoldsMissingEvents is set if the log has any index of Query.MissingEvents above the retention floor.
	HoldsMissingEvents bool `json:"holds_missing_events"`
	// OldestLogIndex is the lowest one whose events the log has, or 0 if that is unknown.
	OldestLogIndex uint64 `json:"oldest_log_index"`
}

// Volume is a file system. Directories on the same one have the same ID. FreeBytes is -1 if it is unknown.
type Volume struct {
	ID        string `json:"id"`
	FreeBytes int64  `json:"free_bytes"`
}

// Segment is a file of the log.
type Segment struct {
	IndexRange
	Bytes int64 `json:"bytes"`
}

func measureVolume(fileSystem vfs.FS, path string) Volume {
	usage, err := disk.GetUsage(fileSystem, path)
	if err != nil {
		return Volume{FreeBytes: -1}
	}
	// A project quota has its own size on a shared device.
	volume := Volume{ID: fmt.Sprint(usage.TotalBytes), FreeBytes: int64(usage.AvailBytes)}
	if info, err := fileSystem.Stat(path); err == nil {
		volume.ID += " " + info.DeviceID().String()
	}
	return volume
}

func (n *Node) measureStorage(ctx context.Context, missingEvents []backup.IndexRange) (_ *Storage, err error) {
	log, fileSystem := n.Replica.Log, n.Directory.FS
	storage := &Storage{
		DataVolume:  measureVolume(fileSystem, n.Directory.Path),
		StateVolume: measureVolume(fileSystem, n.Replica.Store.GetDirectory()),
		LogVolume:   measureVolume(fileSystem, log.GetDirectory()),
	}
	for _, segment := range slices.Concat(log.ListHistorySegments(), log.Segments()) {
		if segment.FirstIndex <= segment.LastIndex {
			indexes := IndexRange{AfterIndex: segment.FirstIndex - 1, ThroughIndex: segment.LastIndex}
			storage.Segments = append(storage.Segments, Segment{IndexRange: indexes, Bytes: segment.Bytes})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	if storage.LeasedBytes, err = kv.MeasureLeasedBytes(ctx, n.Replica.Store); err != nil {
		storage.LeasedBytes = n.Replica.Store.EstimateSnapshotBytes(0, snapshot.Everything)
	}
	if oldestIndex, err := n.Replica.Store.GetOldestLogIndex(); err == nil {
		storage.OldestLogIndex = oldestIndex
	}
	for _, missing := range missingEvents {
		isHeld, err := holdsAnyLogIndex(n.Replica.Store, missing)
		if err != nil {
			return nil, fmt.Errorf("find log index %d: %w", missing.First, err)
		}
		storage.HoldsMissingEvents = storage.HoldsMissingEvents || isHeld
	}
	return storage, nil
}

// holdsAnyLogIndex reports whether local has the events of any of indexes above the floor.
func holdsAnyLogIndex(local *store.Store, indexes backup.IndexRange) (bool, error) {
	policy, _ := local.GetRetentionPolicy()
	lastIndex := min(indexes.Last, local.Position().LogIndex)
	for logIndex := max(indexes.First, policy.Floor.LogIndex+1); logIndex <= lastIndex; {
		_, err := local.FindEventRaftIndex(logIndex)
		if pending, isPending := errors.AsType[store.PendingGapError](err); isPending {
			logIndex = max(logIndex, pending.LastIndex) + 1
		} else if failure, isCoded := errors.AsType[*protocol.Error](err); isCoded && failure.Code == protocol.CodeCompacted {
			logIndex = max(logIndex+1, failure.Index)
		} else {
			return err == nil, err
		}
	}
	return false, nil
}

// probePeers returns Report.IsReachable.
func (n *Node) probePeers(ctx context.Context, peers []Peer) map[identity.Key]bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	hasRelays := len(n.Transport.Members().FilterByRole(membership.RoleRelay)) > 0
	isReachable := map[identity.Key]bool{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, peer := range peers[:min(len(peers), MaxPeerCount)] {
		probes.Go(func() {
			// The successor's list may give this node a route to a peer that it does not know yet.
			hasTriedAllRoutes := n.Transport.IsTrusted(peer.Key) || len(peer.Addresses) > 0 && !hasRelays
			if isConnected := n.probePeer(ctx, peer); isConnected || hasTriedAllRoutes {
				mutex.Lock()
				defer mutex.Unlock()
				isReachable[peer.Key] = isConnected
			}
		})
	}
	probes.Wait()
	return isReachable
}

// MaxPeerCount is how many of Query.Peers a node probes.
const MaxPeerCount = 64

// probePeer dials the addresses itself too, because the transport may know older ones, or wait for a backoff.
func (n *Node) probePeer(ctx context.Context, peer Peer) (isConnected bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error)
	go func() {
		stream, err := n.Transport.OpenStream(ctx, peer.Key, transport.StreamRecovery)
		if err == nil {
			stream.Close()
		}
		results <- err
	}()
	for _, address := range peer.Addresses {
		go func() { results <- n.Transport.ProbeAddress(ctx, peer.Key, address) }()
	}
	for range 1 + len(peer.Addresses) {
		// A peer with an older member list refuses this node's key, but the path works.
		if err := <-results; err == nil || errors.Is(err, transport.ErrNotMember) || errors.Is(err, transport.ErrVersion) {
			isConnected = true
			cancel()
		}
	}
	return isConnected
}

// ListVotingMembers returns the members of list that count toward a quorum.
func ListVotingMembers(list *membership.List) (voters []membership.Member) {
	for _, voter := range list.FilterByRole(membership.RoleVoter) {
		if !voter.Learner {
			voters = append(voters, *voter)
		}
	}
	return voters
}
