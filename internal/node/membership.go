package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/state/kv"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// peerCacheName is in the data directory but outside the replica, so a repair keeps it.
const peerCacheName = "peers"

// peerCache implements transport.PeerCache.
type peerCache struct{ *DataDirectory }

func (c peerCache) Load() ([]byte, error) { return disk.ReadFile(c.fs, c.join(peerCacheName)) }

func (c peerCache) Save(content []byte) error {
	return disk.ReplaceFile(c.fs, c.join(peerCacheName), content)
}

// publishMembers gives the transport an applied member list and the links that came with it.
func (i *instance) publishMembers(members *membership.List) error {
	i.transport.SetMembers(members)
	if !i.config.Role.IsFullReplica() {
		return nil
	}
	links, err := kv.ListVoterLinks(i.store)
	if err != nil {
		return storageError{fmt.Errorf("read the voter links: %w", err)}
	}
	i.transport.SetAppliedLinks(links)
	return nil
}

// maxListStaleness exceeds the staleness of a read-only node that follows a quorum.
const maxListStaleness = 3 * time.Second

// isListCurrent reports whether the node follows a quorum, so that its member list lacks no earlier addition.
func (i *instance) isListCurrent() bool {
	if i.replica == nil { // a stage of a succession
		return false
	}
	if i.consensus == nil {
		return i.subscriber.RefreshStaleness(context.Background(), maxListStaleness, time.Second) <= maxListStaleness
	}
	return i.isCurrent() && !i.consensus.GetStatus().Leader.IsZero()
}

// isBehindVoterList reports whether a link proves a voter change that this node has not applied.
func (i *instance) isBehindVoterList() bool {
	members, linkedVersion := i.store.Members(), i.transport.GetVoterChangeVersion()
	return linkedVersion > 0 && (members == nil || linkedVersion > members.Version())
}

// checkMembership reports that the cluster has gone on without this voter. Its own
// view would then be a lost quorum, and advise a recovery that a healthy cluster must not get.
func (i *instance) checkMembership() error {
	switch {
	case i.transport.IsRefusedAsRemoved():
		return errors.New("other nodes say that this node was removed from the cluster")
	case i.isBehindVoterList():
		return fmt.Errorf("the voters changed at member list version %d, which this node has yet to copy from them",
			i.transport.GetVoterChangeVersion())
	default:
		return nil
	}
}

// isNewerVoter reports whether key is in a linked voter list that this node has not applied yet.
func (i *instance) isNewerVoter(key identity.Key) bool {
	return i.isBehindVoterList() && i.transport.GetVoterList().Keys.Contains(key)
}

// queryNodeVersion returns the protocol version of a connection to node.
func (i *instance) queryNodeVersion(ctx context.Context, node identity.Key) (version.Protocol, error) {
	stream, err := i.transport.OpenStream(ctx, node, transport.StreamFleet)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	return stream.Version(), nil
}
