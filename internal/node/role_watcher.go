package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/storage/store"
)

const (
	// roleCheckInterval rarely coincides with the other timers; see race.SerializeGoroutines.
	roleCheckInterval = 401 * time.Millisecond
	roleQueryTimeout  = time.Second
	// A node asks the voters after this many checks without a leader or an upstream. A follower that is no candidate
	// waits longer and asks only one, because there are hundreds, and it needs an answer only after an old disk.
	candidateCheckCount = 2
	followerCheckCount  = 16
)

// roleReplies holds, by node, what its applied member list says about this node.
type roleReplies map[identity.Key]fleet.RoleReply

// newRoleReplies returns the reply of the node self, whose applied list is members.
func newRoleReplies(members *membership.List, self identity.Key) roleReplies {
	return roleReplies{self: fleet.NewRoleReply(members, self)}
}

func (replies roleReplies) findNewest() (newest fleet.RoleReply) {
	for _, reply := range replies {
		if reply.Voters.Version > newest.Voters.Version {
			newest = reply
		}
	}
	return newest
}

// findChange returns the roleChange from current to the role in the newest reply, or nil if none is due.
func (replies roleReplies) findChange(current roleRecord) error {
	newest := replies.findNewest()
	next := roleRecord{role: newest.Role, obeysFloor: newest.ObeysFloor, membersVersion: newest.Voters.Version}
	switch {
	case next.membersVersion <= current.membersVersion:
		return nil
	case next.role == current.role && next.obeysFloor == current.obeysFloor:
		return nil
	case current.role == membership.RoleVoter && !replies.isDemotionComplete(newest):
		return nil
	default:
		return roleChange{next: next}
	}
}

// isDemotionComplete is R10: until a majority of the new list has applied the demotion, the others may need this
// voter's vote, or have to copy the change from it.
func (replies roleReplies) isDemotionComplete(newest fleet.RoleReply) bool {
	appliedCount := 0
	for _, voter := range newest.Voters.Keys {
		if reply := replies[voter]; reply.Role == membership.RoleFollower && reply.Voters.Keys.Equal(newest.Voters.Keys) {
			appliedCount++
		}
	}
	return 2*appliedCount > len(newest.Voters.Keys)
}

// roleWatcher finds out that the member list gives a voter or follower another role. The node may never receive that
// list: Raft and the feed serve it only in its new role. So while it follows nobody, it asks the voters.
type roleWatcher struct {
	current   roleRecord
	store     *store.Store
	transport *transport.Transport
	seeds     []identity.Key
	// isFollowing reports whether the node has a leader or an upstream.
	isFollowing func() bool
	queryCount  int
}

// startRoleWatcher makes supervise end the instance with a roleChange.
func (i *instance) startRoleWatcher() {
	watcher := &roleWatcher{
		current: i.roleRecord, store: i.store, transport: i.transport, seeds: i.listReplicaSeeds(),
		isFollowing: i.hasLeader,
	}
	if i.subscriber != nil {
		watcher.isFollowing = func() bool { return !i.subscriber.GetStatus().Upstream.IsZero() }
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	i.roleChanges = make(chan error, 1)
	watching.Go(func() { i.roleChanges <- watcher.waitForChange(ctx) })
	i.onStop(func() {
		cancel()
		watching.Wait()
	})
}

// waitForChange returns a roleChange, or the error of ctx.
func (w *roleWatcher) waitForChange(ctx context.Context) error {
	queryCheckCount := followerCheckCount
	if w.current.obeysFloor {
		queryCheckCount = candidateCheckCount
	}
	for detachedCount := 0; syncutil.Sleep(ctx, roleCheckInterval) == nil; {
		listedRole := w.getOwnReplies().findNewest().Role
		isDemoted := w.current.role == membership.RoleVoter && listedRole == membership.RoleFollower
		if detachedCount++; w.isFollowing() && !isDemoted {
			detachedCount = 0
		}
		if detachedCount < queryCheckCount {
			continue
		}
		detachedCount = 0
		if change := w.queryVoters(ctx); change != nil {
			return change
		}
	}
	return ctx.Err()
}

func (w *roleWatcher) getOwnReplies() roleReplies {
	return newRoleReplies(w.store.Members(), w.transport.Self())
}

// queryVoters returns a roleChange as soon as the replies show one, so a dead voter delays nothing. Otherwise it
// returns nil.
func (w *roleWatcher) queryVoters(ctx context.Context) (change error) {
	ctx, cancel := context.WithTimeout(ctx, roleQueryTimeout)
	defer cancel()
	keys := slices.DeleteFunc(w.transport.ListSeeds(w.seeds), func(key identity.Key) bool {
		return key == w.transport.Self()
	})
	if w.queryCount++; !w.current.obeysFloor && len(keys) > 0 {
		keys = keys[w.queryCount%len(keys):][:1]
	}
	var queries sync.WaitGroup
	var mutex sync.Mutex // guards replies and change
	replies := w.getOwnReplies()
	for _, key := range keys {
		queries.Go(func() {
			reply, err := fleet.QueryRole(ctx, w.transport, key)
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			replies[key] = reply
			if change = replies.findChange(w.current); change != nil {
				cancel()
			}
		})
	}
	queries.Wait()
	return change
}
