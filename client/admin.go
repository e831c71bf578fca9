package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// Prefixes is a set of key prefixes. The empty prefix matches every key; an empty set matches none.
type Prefixes = membership.Prefixes

// Member is one key's entry in the member list. Its fields are:
//
//   - Name, Key, Role, and optionally Site;
//   - Addresses, optional dial hints as host:port;
//   - Read, the [Prefixes] that a client may read or that a leaf holds;
//   - Write, the [Prefixes] that a client, follower or leaf may write;
//   - Admin, which permits member changes, backups and compaction;
//   - RaftID and Learner, which the cluster sets on voters. A learner is still catching up.
type Member = membership.Member

// MemberList is one version of the member list.
type MemberList struct {
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
	// IsPartial means that Members may omit some; see [Client.ListMembers] and [Client.ChangeMembers].
	IsPartial bool `json:"is_partial,omitempty"`
	// IsReplay is set by [Client.ChangeMembers] like [TxnResult.IsReplay].
	IsReplay bool `json:"is_replay,omitempty"`
}

// MemberChange is applied atomically. It may change at most one voter.
type MemberChange struct {
	// Add lists new members. A voter starts as a learner, which the cluster promotes once it has caught up.
	Add []Member
	// Update replaces every field of the members with these names, the key included.
	Update []Member
	// Expected, if set, lists the members of Update, in the same order, as the caller read them.
	// If one has changed since, the error is [ErrMembershipRefused].
	Expected []Member
	// Remove lists names.
	Remove []string
	// Force removes a voter even if a majority of the others has not finished copying
	// the log. Appended events that only that voter holds are then lost.
	// It also permits a change that leaves no admin or no relay, and a removal from three voters,
	// which leaves a vacant seat for the next voter.
	Force bool
	// EndsLeases ends the leases of each client or leaf whose key Update changes, which deletes their keys. Otherwise
	// the leases pass to the new key. Below cluster version 3, such a key change is refused.
	EndsLeases bool
	// Intent, if set, is what a [RequestID] covers instead of the other fields. Set it to the input from which you
	// derive the change, so that a repetition returns the first result even if it has derived another change.
	Intent string
}

func (c *Client) executeMembers(ctx context.Context, request *protocol.Request) (MemberList, error) {
	response, err := c.execute(ctx, request)
	if err != nil {
		return MemberList{}, err
	}
	return MemberList{
		Version:   response.Members.Version(),
		Members:   slices.Clone(response.Members.Members()),
		IsReplay:  response.IsReplay,
		IsPartial: response.HasPartialMembers,
	}, nil
}

// ListMembers returns the member list. A client that is no admin and cannot read every key gets only itself, the
// voters, followers, relays and admins, and the leaves that it may use. A [Local] read on a leaf gets at most that
// leaf's part.
func (c *Client) ListMembers(ctx context.Context, options ...ConsistencyOption) (MemberList, error) {
	return c.executeMembers(ctx, &protocol.Request{Kind: protocol.KindListMembers, Read: collectOptions(options).read})
}

// ChangeMembers applies change and returns the new list, or only its voters if it has more than 20,000 members or
// 4 MiB. It needs the admin grant.
// A change that would lose the quorum, or older events, fails with [ErrMembershipRefused].
func (c *Client) ChangeMembers(ctx context.Context, change MemberChange, id ...RequestID) (MemberList, error) {
	if err := c.checkKeyChanges(ctx, &change); err != nil {
		return MemberList{}, &Error{outcome: ErrNotApplied, cause: getCause(err), detail: err}
	}
	// A retry must have the same payload after a promotion.
	clearRaftState := func(members []Member) (cleared []Member) {
		for _, member := range members {
			member.RaftID, member.Learner, member.Demoted = 0, false, false
			cleared = append(cleared, member)
		}
		return cleared
	}
	var expectedHash uint64
	if len(change.Expected) > 0 {
		expectedHash = membership.HashMembers(change.Expected)
	}
	var intentDigest string
	if change.Intent != "" {
		digest := sha256.Sum256([]byte(change.Intent))
		intentDigest = string(digest[:])
	}
	return c.executeMembers(ctx, &protocol.Request{
		Kind: protocol.KindChangeMembers, ID: getRequestID(id), Index: expectedHash,
		Name: intentDigest, IncludeKeys: change.EndsLeases,
		MemberChange: &protocol.MemberChange{
			Add: clearRaftState(change.Add), Update: clearRaftState(change.Update),
			Remove: change.Remove, Force: change.Force,
		},
	})
}

// MoveLeader hands the leadership to the voter name, or if that is empty to the
// most suitable one. It needs the admin grant.
func (c *Client) MoveLeader(ctx context.Context, name string) error {
	return c.MoveLeaderWithID(ctx, name, "")
}

// MoveLeaderWithID is like [Client.MoveLeader]. A repeat with the same id moves nothing once the leader has changed.
// It then succeeds if its goal holds, and otherwise fails with [ErrUnknownOutcome].
func (c *Client) MoveLeaderWithID(ctx context.Context, name string, id RequestID) error {
	request := &protocol.Request{Kind: protocol.KindTransferLeader, ID: getRequestID([]RequestID{id}), Name: name}
	if name == "" && request.ID.Name == "" {
		request.ID.Name = rand.Text() // or a retry that reaches the successor would move the leadership again
	}
	_, err := c.execute(ctx, request)
	return err
}

// NodeStatus is what one node reports about itself.
type NodeStatus struct {
	Role     Role   `json:"role"`
	IsLeader bool   `json:"is_leader"`
	Term     uint64 `json:"term"`
	// LogIndex is the index that the node has applied and can read.
	LogIndex uint64 `json:"log_index"`
	// Time is the node's wall time, or zero below protocol version 3.
	Time time.Time `json:"time"`
	// Disk is how far a voter can trust its disk: "lost", "founding", "unverified" or "verified".
	// It is empty on other nodes, and below protocol version 3.
	Disk string `json:"disk"`
	// AwaitedVoters names the voters that a recovery waits for, once this voter has had no leader for 3 s.
	AwaitedVoters []string `json:"awaited_voters"`
	// DeclaredLostVoters names the voters of this voter's declaration; see [Client.DeclareVotersLost].
	DeclaredLostVoters []string `json:"declared_lost_voters"`
	// Document is the whole status, as served at /status.
	Document json.RawMessage `json:"-"`
}

// GetStatus returns the status of the node with the given key. The zero key
// selects the node that serves reads. It works while the node is not ready.
func (c *Client) GetStatus(ctx context.Context, node PublicKey) (NodeStatus, error) {
	response, err := c.executeOn(ctx, node, &protocol.Request{Kind: protocol.KindGetStatus})
	if err != nil {
		return NodeStatus{}, err
	}
	status := NodeStatus{Document: response.Status}
	err = json.Unmarshal(response.Status, &status)
	return status, convertError(err, false)
}

// StateHash summarizes some keys at one log index. Replicas that agree have equal values.
type StateHash struct {
	Hash     [16]byte
	KeyCount uint64
}

// GetStateHash hashes the keys within prefixes, as the given node had them at
// logIndex. It waits briefly for the node to reach that index. The zero key
// selects the node that serves reads.
func (c *Client) GetStateHash(ctx context.Context, node PublicKey, logIndex uint64, prefixes Prefixes) (StateHash, error) {
	response, err := c.executeOn(ctx, node, &protocol.Request{Kind: protocol.KindGetStateHash, Index: logIndex, Prefixes: prefixes})
	if err != nil {
		return StateHash{}, err
	}
	return StateHash(*response.StateHash), nil
}

// GetStateHashSum is [Client.GetStateHash] with another hash, which a large store computes about ten times faster.
// A node that does not offer it returns the result of GetStateHash, and isSum is false.
func (c *Client) GetStateHashSum(
	ctx context.Context, node PublicKey, logIndex uint64, prefixes Prefixes,
) (hash StateHash, isSum bool, err error) {
	request := &protocol.Request{Kind: protocol.KindGetStateHash, Index: logIndex, Prefixes: prefixes}
	request.IncludeKeys = true // see protocol.Request.AllowsHashSum
	response, err := c.executeOn(ctx, node, request)
	if err != nil {
		return StateHash{}, false, err
	}
	return StateHash(*response.StateHash), response.IsHashSum, nil
}

// GetLogIndex returns the current log index, by a read with the given consistency.
func (c *Client) GetLogIndex(ctx context.Context, options ...ConsistencyOption) (uint64, error) {
	result, err := c.executeTxn(ctx, Txn{}, collectOptions(options))
	return result.LogIndex, err
}
