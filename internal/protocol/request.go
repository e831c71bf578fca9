// Package protocol defines the requests, responses and errors that clients and
// nodes exchange. Both front ends translate to these types.
package protocol

import (
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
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
	KindChangeMembers                         // MemberChange -> Members
	KindTransferLeader                        // Name (empty lets the leader choose)
	KindGetStatus                             // -> Status
	KindGetStateHash                          // Index, Prefixes -> StateHash
)

// Request is any request with a single response.
type Request struct {
	Kind RequestKind
	ID   RequestID
	// Origin is set only by a node that forwards a write of its etcd listener.
	Origin Origin
	Read   ReadOptions

	Txn          *Txn
	Lease        int64
	TTL          time.Duration
	IncludeKeys  bool
	Name         string
	Index        uint64
	Prefixes     membership.Prefixes
	MemberChange *MemberChange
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
	case KindOpenSession, KindCloseSession, KindGrantLease, KindRenewLease, KindRevokeLease, KindCompact, KindChangeMembers:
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
	// Name is remembered for 24 hours.
	Name string
}

// Origin identifies the caller behind a forwarded write.
type Origin struct {
	Forwarded bool
	// Key is the caller's certificate key, or zero for a loopback caller.
	Key identity.Key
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
}

// MemberChange is applied atomically. It may change at most one voter.
type MemberChange struct {
	Add    []membership.Member
	Update []membership.Member // matched by name; replaces every other field
	Remove []string            // names
}

// WatchRequest follows the log from an index.
type WatchRequest struct {
	KeyRange
	// StartIndex is the first log index to deliver; 0 starts after the node's current index.
	StartIndex uint64
	// EndIndex, if not 0, ends the watch after that log index.
	EndIndex uint64
	// IncludeEvents delivers appended events besides puts and deletes.
	IncludeEvents bool
	OmitPuts      bool
	OmitDeletes   bool
	// PreviousValue adds the version that each change replaced, while it is in the history window.
	PreviousValue bool
	// ProgressInterval, if positive, sends an empty response when idle for that long.
	ProgressInterval time.Duration
}
