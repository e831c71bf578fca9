// Package protocol defines the requests, responses and errors that clients and
// nodes exchange. Both front ends translate to these types.
package protocol

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Limits of a request.
const (
	MaxKeyBytes            = 4 << 10
	DefaultMaxRequestBytes = 3 << 19  // 1.5 MiB
	MaxRequestBytesCeiling = 8 << 20  // the highest configurable request limit
	MaxResponseBytes       = 64 << 20 // larger ranges are read in pages
	MaxRequestNameBytes    = 256
	MaxTxnOperations       = 1024 // compares and operations, nested ones included
	MaxTxnDepth            = 16
)

// MinLeaseTTL outlasts a leader change. A shorter TTL is raised to it.
const MinLeaseTTL = time.Second

// MinRandomLeaseID is the lowest of the lease IDs that are chosen at random.
const MinRandomLeaseID = 1 << 62

// RequestKind selects what a Request does. The values are part of the wire format.
type RequestKind uint8

// The kinds of request, with the fields of Request and Response that each uses.
const (
	KindTxn            RequestKind = iota + 1 // Txn, Read -> Txn
	KindOpenSession                           // -> Session
	KindCloseSession                          // ID.Session
	KindGrantLease                            // Lease (0 lets the leader choose), TTL -> Lease
	KindRenewLease                            // Lease -> Lease
	KindRevokeLease                           // Lease
	KindGetLease                              // Lease, IncludeKeys, Read -> Lease
	KindListLeases                            // Read -> Leases (IDs only)
	KindLock                                  // Name, Lease -> Lock; blocks until acquired
	KindCompact                               // Index
	KindListMembers                           // Read -> Members
	KindChangeMembers                         // MemberChange, Index (0 or the expected HashMembers) -> Members
	KindTransferLeader                        // Name (empty lets the leader choose)
	KindGetStatus                             // -> Status, or CodeCompacted if the log lacks a nonzero Index
	KindGetStateHash                          // Index, Prefixes, IncludeKeys -> StateHash
	// KindClaim, of version 2, moves the first key of Prefixes[0] to Prefixes[1], under Lease. Txn has one result
	// with the new key and the attempt as its Count, or no result if the queue is empty. From version 3 on, if that job
	// has had a nonzero Index of attempts, the result has no key, and asks for a KindMoveDeadJobs.
	KindClaim
	// KindDeclareLost, of version 3, tells one voter that the voters in Name, separated by commas, are lost.
	KindDeclareLost
	// KindSetRetention, of version 3, sets the size of the voters' log to Index bytes.
	KindSetRetention
	// KindRaiseFloor, of version 3, expires the log through the log index Index.
	KindRaiseFloor
	// KindHoldVoters, of version 3, keeps the leader from replacing voters for Index milliseconds from now.
	KindHoldVoters
)

// KindUploadOutbox, of version 3, applies the queued writes in Upload. Response.Status has the result.
// Package queued encodes both.
const KindUploadOutbox RequestKind = 25

// IsUrgent reports whether requests of kind k pass a backlog: leases, new clients and operators depend on them.
func (k RequestKind) IsUrgent() bool {
	return k == KindRenewLease || k == KindOpenSession || k == KindChangeMembers || k == KindSetRetention ||
		k == KindRevokeToken
}

// Request is any request with a single response.
type Request struct {
	Kind RequestKind
	ID   RequestID
	// Origin is set only by a node that forwards a write of its etcd listener.
	Origin Origin
	Read   ReadOptions

	Txn   *Txn
	Lease int64
	// TTL, from version 2 on, makes a KindTxn with a write or a KindClaim grant Lease first. The lease remains, and
	// Response.Lease is set, only if a key changes.
	TTL          time.Duration
	IncludeKeys  bool
	Name         string
	Index        uint64
	Prefixes     membership.Prefixes
	MemberChange *MemberChange
	// IsConditional, of version 2, is for a Txn with no Else. ID.Name then covers only Then, and is used up only if
	// Then runs. From version 3 on it is also for a KindClaim, whose ID.Name is used up only if it gets a job.
	IsConditional bool
	Upload        []byte
}

// NewTxnRequest returns a request with an empty Txn that has room for one operation in Then, in one allocation.
func NewTxnRequest() *Request {
	storage := &struct {
		request Request
		txn     Txn
		then    [1]Operation
	}{}
	storage.txn.Then = storage.then[:0]
	storage.request.Kind, storage.request.Txn = KindTxn, &storage.txn
	return &storage.request
}

// IsWrite reports whether the request goes through the log.
func (r *Request) IsWrite() bool {
	switch r.Kind {
	case KindTxn:
		return r.Txn.HasWrite()
	case KindOpenSession, KindCloseSession, KindGrantLease, KindRenewLease, KindRevokeLease:
		return true
	case KindClaim, KindCompact, KindChangeMembers, KindSetRetention, KindRaiseFloor, KindHoldVoters, KindUploadOutbox:
		return true
	case KindDelayJob, KindMoveDeadJobs:
		return true
	case KindCreateToken, KindRevokeToken, KindRegisterArchive, KindDropArchive, KindReportArchive:
		return true
	default:
		return false
	}
}

// NeedsLeader reports whether only the leader can execute the request.
func (r *Request) NeedsLeader() bool {
	return r.IsWrite() || r.Kind == KindLock || r.Kind == KindTransferLeader
}

// RequestID makes a write apply at most once. It is either a position in a
// session or a name of the caller's choosing. The zero value deduplicates nothing.
type RequestID struct {
	// Session comes from KindOpenSession. The cluster refuses a session that it no
	// longer knows, so no retry is ever late enough to apply twice.
	Session uint64
	// Sequence numbers the session's requests from 1.
	Sequence uint64
	// FirstPending is the lowest sequence that the client may still retry. The
	// cluster discards the outcomes below it and refuses those sequences.
	FirstPending uint64
	// Name is remembered for a time that depends on its form; see ParseRequestName.
	Name string

	// The fields below are of version 2.

	// Call is a random number that the attempts of one call with a Name share. The
	// outcome is a replay, in the sense of Response.IsReplay, for any other call.
	Call uint64
	// IsOrdered refuses Sequence once a higher one has an outcome, and until Predecessor has one.
	IsOrdered   bool
	Predecessor uint64
	// SessionTime lets the write open Session, which the client chose at that Unix time in milliseconds.
	SessionTime uint64
	// Fence is set for each attempt of a write that has a session or a name.
	Fence Fence

	// SentAfter, of version 4, is a committed cluster time from before this attempt was sent, or 0. A leaf sets it for
	// an attempt with a Name that passes a gateway. See GetMaxAttemptAge.
	SentAfter time.Duration
}

// LeaderSessionBit is set in the session IDs that the leader chooses, and in no others.
const LeaderSessionBit = 1 << 63

// Origin identifies the caller behind a forwarded write.
type Origin struct {
	Forwarded bool
	// Key is the caller's certificate key, or zero for a loopback caller.
	Key identity.Key
	// Leaf, of version 3, is the sender of a request that its gateway passes on. The receiver's front end clears it.
	Leaf identity.Key
}

// ReadOptions selects the consistency of a read. The zero value is linearizable.
type ReadOptions struct {
	// Local reads the node's own state, which may lag.
	Local bool
	// MinIndex waits until the node has applied this log index.
	MinIndex uint64
	// MaxStaleness, if positive, makes a local read reflect every write that was
	// acknowledged at least that long before the read began.
	MaxStaleness time.Duration
	// AllowsOlder exempts a local read from the client's read floor. It is not sent.
	AllowsOlder bool

	// The fields below are of version 2.

	// MinRaftIndex is like MinIndex for leases and members, whose changes have no log index.
	MinRaftIndex uint64
	// MaxWait, if positive, shortens the time for which a node that lags holds the read, or extends it
	// for a local read while the node applies entries. For a write it is
	// the time until the caller's deadline, after which the leader drops the write from its queue.
	MaxWait time.Duration
}

// FallbackWait is the MaxWait after which a client tries another node.
const FallbackWait = 250 * time.Millisecond

// MemberChange is applied atomically. It may change at most one voter.
type MemberChange struct {
	Add    []membership.Member
	Update []membership.Member // matched by name; replaces every other field
	Remove []string            // names
	// Force removes the last admin or relay, or a voter whose log the others have not copied. It needs version 2.
	Force bool
	// Enrolment is not sent, so only the leader itself can set it.
	Enrolment *EnrolmentTerms
}

func (r *Request) isForced() bool { return r.MemberChange != nil && r.MemberChange.Force }

// WatchRequest follows the log from an index.
type WatchRequest struct {
	KeyRange
	// StartIndex is the first log index to deliver; 0 starts after the node's current index.
	StartIndex uint64
	// SinceUnixMillis, if not 0, omits the changes with an earlier time. With no StartIndex, the
	// node searches its log for the start.
	SinceUnixMillis int64
	// EndIndex, if not 0, ends the watch after that log index.
	EndIndex uint64
	// IncludeEvents delivers appended events besides puts and deletes.
	IncludeEvents bool
	OmitPuts      bool
	OmitDeletes   bool
	// IncludeMemberChanges adds them to a watch of the whole log, if its caller may read them.
	IncludeMemberChanges bool
	// PreviousValue adds the version that each change replaced, while it is in the history window.
	PreviousValue bool
	// AllowsPartial lets the node split one log index over several responses.
	AllowsPartial bool
	// EndsAtOfflineGap, of version 2, makes a node with no leader report a gap that it has yet to copy as compacted.
	EndsAtOfflineGap bool
	// StartsAtOldest, of version 4, makes the node refuse a start before an expired gap as compacted. While it cannot
	// tell whether it will have the start, its responses have the log index 0.
	StartsAtOldest bool
	// IgnoresMarks, from version 3, means that IsStale and IsOffline matter only in the first response.
	IgnoresMarks bool
	// ProgressInterval, if positive, sends an empty response when idle for that long.
	ProgressInterval time.Duration
	Filter           KeyFilter
	// ClaimPrefix, of version 3, makes the watch a wait for a job of the queue whose prefix is Key. It delivers no
	// event, and ends once the caller should try a KindClaim with these prefixes.
	ClaimPrefix string
}

// IsForMemberChanges reports whether the watch selects the events with an empty topic, and nothing else.
// Unless it omits puts and deletes, it cannot read the log from before a restore.
func (r *WatchRequest) IsForMemberChanges() bool {
	return len(r.Key) == 0 && r.IsSingleKey() && r.IncludeEvents && (r.IncludeMemberChanges || r.OmitPuts && r.OmitDeletes)
}
