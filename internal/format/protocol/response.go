package protocol

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
)

// Response answers a Request. RequestKind lists the fields that each kind sets.
type Response struct {
	// LogIndex is the index that a read reflects, or the index after a write.
	LogIndex uint64
	// RaftIndex, of version 2, is at least that of the state that a response with no Txn reflects.
	RaftIndex uint64
	// IsReplay, of version 2, marks the stored outcome of an earlier call with the same RequestID.Name.
	IsReplay bool
	// HasPartialMembers, of version 3, means that Members may omit some.
	HasPartialMembers bool
	// IsHashSum, of version 3, means that StateHash is of the kind that Request.AllowsHashSum allows.
	IsHashSum bool

	Txn       *TxnResult
	Session   uint64
	Lease     *Lease
	Leases    []int64
	Lock      *Lock
	Members   *membership.List
	Status    []byte // the JSON document of the node's /status, or the FeedActivity of a leaf's local read
	StateHash *StateHash
}

// NewTxnResponse returns a response with an empty Txn that has room for one result, in one allocation.
func NewTxnResponse() *Response {
	storage := &struct {
		response Response
		txn      TxnResult
		results  [1]OperationResult
	}{}
	storage.txn.Results = storage.results[:0]
	storage.response.Txn = &storage.txn
	return &storage.response
}

// Lease describes a live lease.
type Lease struct {
	ID        int64
	TTL       time.Duration
	Remaining time.Duration
	Keys      [][]byte
	// Owner granted the lease. Only KindGetLease sets it, from version 2 on.
	Owner identity.Key
}

// Lock is an acquired lock. It is held while Key exists with CreateIndex Token.
// Deleting Key under that compare releases it.
type Lock struct {
	Key   []byte
	Token uint64
}

// AllowsHashSum reports whether a KindGetStateHash accepts a hash that does not depend on the order of the keys.
// A node of version 2 ignores the field.
func (r *Request) AllowsHashSum() bool { return r.IncludeKeys }

// StateHash summarizes the keys within some prefixes at one log index.
type StateHash struct {
	Hash     [16]byte
	KeyCount uint64
}

// WatchEvent is one put, delete or appended event.
type WatchEvent struct {
	record.Change
	Stamp      record.Stamp
	Annotation record.Annotation
	// Previous is the replaced version, if it was requested. If it is nil although HasPrevious
	// is true, that version has left the history window.
	Previous *record.KeyValue
}

// WatchResponse carries events in order, in whole log indexes unless the request has
// AllowsPartial. The first response of a watch is empty and confirms its start.
type WatchResponse struct {
	// LogIndex is the index through which every matching event has been
	// delivered. A watch resumes at LogIndex+1.
	LogIndex uint64
	Events   []WatchEvent
	// IsStale marks a response with no event from a node that lags or is offline.
	IsStale bool
	// IsOffline, which implies IsStale, means that the node is not in contact with a leader.
	IsOffline bool
	// IsEventsOnly is not sent. A reader sets it if it has left out the puts and deletes that a restore has not kept.
	IsEventsOnly bool
}

// IsPartial reports whether the last event is at LogIndex+1, and the next response has more events of that index.
func (r *WatchResponse) IsPartial() bool {
	return len(r.Events) > 0 && r.Events[len(r.Events)-1].ModIndex > r.LogIndex
}
