// Package succession proves that a cluster was replaced by a successor, and decides who may rely on that proof.
//
// A member with the recover grant signs a Plan. Each participant that the plan names durably retires the parent
// cluster, and only then endorses the plan with the end of its log. The plan and all endorsements form a Succession,
// whose history continues the newest of those logs, or a backup.
//
// The successor has its own cluster ID, a digest of the plan, so no connection, signature or voter link is valid in
// both clusters. Configuration files keep the ID that they have. models/succession checks the rules in rules.go.
//
// The package has no I/O, clock or randomness. Callers must not modify a value after it is signed or decoded.
package succession

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// EntryID identifies an entry of a Raft log. It is zero for an empty log.
type EntryID struct {
	Term      uint64 `json:"term"`
	RaftIndex uint64 `json:"raft_index"`
}

// Compare orders log ends as a Raft election does.
func (e EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.RaftIndex, other.RaftIndex))
}

// Plan describes a successor cluster before anybody has retired for it.
type Plan struct {
	// Number exceeds the numbers of the parent and of each superseded plan. A cluster without a parent has 0.
	Number uint64
	Parent identity.ClusterID
	// Superseded are earlier plans and successors that this one replaces, other than its ancestors.
	Superseded []identity.ClusterID
	// ParentMembersVersion is the newest version of the parent's member list that the signer has considered.
	ParentMembersVersion uint64

	// Term is that of the successor's first entries, and the version of its first member list.
	Term uint64
	// LogIndex is the successor's first log index.
	LogIndex uint64
	// UnixMillis is the time of the first entries.
	UnixMillis int64
	// Nonce separates two plans that are otherwise equal.
	Nonce uint64

	// MembersDigest identifies the successor's first member list, from which SetMembers derives the next three fields.
	MembersDigest [sha256.Size]byte
	// Nodes are the voters and relays.
	Nodes      []membership.Member
	Recoverers voterchain.Keys
	// Candidates are the standbys and the demoted voters. One that last ran as a voter continues as a follower.
	Candidates voterchain.Keys

	// RetiredVoters are the parent's voters that the successor lacks. They may read the succession, so that they stop.
	RetiredVoters voterchain.Keys
	// Participants must all endorse the plan. They are voters, and at most one follower.
	Participants voterchain.Keys
	// Backup, unless it is zero, ends the history that the successor continues. BackupHolder is the participant with it.
	Backup       EntryID
	BackupHolder identity.Key
	// HistoryHolders are followers with entries above the Raft index FloorIndex that the newest log lacks.
	// The successor's voters copy those entries before they start.
	HistoryHolders voterchain.Keys
	FloorIndex     uint64
	// MinLockEmbargo is the least time for which the successor grants no lock. It is 0 if no write can be lost.
	MinLockEmbargo time.Duration

	Signer    identity.Key
	Signature []byte

	id identity.ClusterID // set by Sign and by decoding
}

// SetMembers records members as the successor's first list.
func (p *Plan) SetMembers(members *membership.List) {
	p.MembersDigest = sha256.Sum256(members.Append(nil))
	p.Recoverers = ListRecoverers(members)
	isOrdinary := func(follower *membership.Member) bool { return !follower.IsCandidate() }
	p.Candidates = voterchain.ListKeys(slices.DeleteFunc(members.FilterByRole(membership.RoleFollower), isOrdinary))
	p.Nodes = nil
	for _, member := range members.Members() {
		if member.Role == membership.RoleVoter || member.Role == membership.RoleRelay {
			p.Nodes = append(p.Nodes, member)
		}
	}
}

// HasMembers reports whether members is the argument of SetMembers.
func (p *Plan) HasMembers(members *membership.List) bool {
	return members != nil && p.MembersDigest == sha256.Sum256(members.Append(nil))
}

// ListKeys returns the keys of the successor's first voters or relays.
func (p *Plan) ListKeys(role membership.Role) voterchain.Keys {
	var nodes []*membership.Member
	for index := range p.Nodes {
		if p.Nodes[index].Role == role {
			nodes = append(nodes, &p.Nodes[index])
		}
	}
	return voterchain.ListKeys(nodes)
}

// HasVoter reports whether key is among the successor's first voters.
func (p *Plan) HasVoter(key identity.Key) bool { return p.ListKeys(membership.RoleVoter).Contains(key) }

// ID returns the cluster ID of the successor.
func (p *Plan) ID() identity.ClusterID { return p.id }

// Sign completes the plan.
func (p *Plan) Sign(privateKey identity.PrivateKey) {
	p.Signer = privateKey.Public()
	p.id = p.computeID()
	p.Signature = privateKey.Sign(p.getSignedBytes())
}

// VerifySignature checks the signature of Signer, but not its grant.
func (p *Plan) VerifySignature() error {
	if !p.Signer.Verify(p.getSignedBytes(), p.Signature) {
		return fmt.Errorf("%w: succession %d lacks the signature of %s", wire.ErrMalformed, p.Number, p.Signer.ShortString())
	}
	return nil
}

func (p *Plan) computeID() identity.ClusterID {
	digest := sha256.Sum256(p.appendContent(nil))
	return identity.ClusterID(digest[:])
}

// getSignedBytes covers the content itself, because the 128 bits of the ID would not resist a collision search.
func (p *Plan) getSignedBytes() []byte { return p.appendContent([]byte("peerlog succession\x00")) }

// Endorsement is a participant's statement that it has retired the parent cluster for a plan.
type Endorsement struct {
	// LogEnd cannot change any more, because the participant has stopped to replicate.
	LogEnd EntryID
	// MembersVersion is that of the participant's list, in which the signer has the recover grant, or 0 without a list.
	MembersVersion uint64
	Signature      []byte
}

// Sign completes the endorsement of plan.
func (e *Endorsement) Sign(plan *Plan, privateKey identity.PrivateKey) {
	e.Signature = privateKey.Sign(e.getSignedBytes(plan))
}

func (e *Endorsement) getSignedBytes(plan *Plan) []byte {
	return e.appendContent(plan.appendContent([]byte("peerlog endorsement\x00")))
}

// Succession is a plan that every participant has endorsed.
type Succession struct {
	Plan
	// Endorsements is parallel to Participants.
	Endorsements []Endorsement
}

// FindSource returns the participant that writes the successor's first entries, and the entry that they follow.
func (s *Succession) FindSource() (source identity.Key, base EntryID) {
	if !s.BackupHolder.IsZero() {
		return s.BackupHolder, s.Backup
	}
	for index, endorsement := range s.Endorsements {
		order := endorsement.LogEnd.Compare(base)
		// Of two equal logs a voter's is preferred, because it has all of the retained history.
		if index == 0 || order > 0 || order == 0 && !s.HasVoter(source) {
			source, base = s.Participants[index], endorsement.LogEnd
		}
	}
	return source, base
}

// VerifySignatures checks the signatures of the signer and of each participant.
func (s *Succession) VerifySignatures() error {
	if err := s.VerifySignature(); err != nil {
		return err
	}
	for index, endorsement := range s.Endorsements {
		participant := s.Participants[index]
		if !participant.Verify(endorsement.getSignedBytes(&s.Plan), endorsement.Signature) {
			return fmt.Errorf("%w: succession %d lacks the endorsement of %s",
				wire.ErrMalformed, s.Number, participant.ShortString())
		}
	}
	return nil
}

// Chain is consecutive successions, oldest first. Each is the parent of the next.
type Chain []*Succession

// GetLast returns the newest succession, or nil.
func (c Chain) GetLast() *Succession {
	if len(c) == 0 {
		return nil
	}
	return c[len(c)-1]
}

// GetClusterID returns the ID of the newest successor, or configured if there is none.
func (c Chain) GetClusterID(configured identity.ClusterID) identity.ClusterID {
	if last := c.GetLast(); last != nil {
		return last.ID()
	}
	return configured
}

// GetNumber returns the number of the newest succession, or 0.
func (c Chain) GetNumber() uint64 {
	if last := c.GetLast(); last != nil {
		return last.Number
	}
	return 0
}

// ListAfter returns the successions that lead from the cluster id to the newest one. It is empty if none does.
func (c Chain) ListAfter(id identity.ClusterID) Chain {
	for index, next := range c {
		if next.Parent == id || slices.Contains(next.Superseded, id) {
			return c[index:]
		}
	}
	return nil
}

// Covers reports whether id is the newest successor of c, or a cluster or plan that c has replaced.
func (c Chain) Covers(id identity.ClusterID) bool {
	return len(c) > 0 && (c.GetLast().ID() == id || len(c.ListAfter(id)) > 0)
}

// HasRetired reports whether key is a voter that a succession of c has left out.
func (c Chain) HasRetired(key identity.Key) bool {
	return slices.ContainsFunc(c, func(next *Succession) bool { return next.RetiredVoters.Contains(key) })
}

// Extend returns c and next, without the oldest successions if the encoding would exceed MaxChainBytes.
func (c Chain) Extend(next *Succession) Chain {
	extended := append(slices.Clone(c), next)
	for len(extended) > 1 && len(extended.Append(nil)) > MaxChainBytes {
		extended = extended[1:]
	}
	return extended
}
