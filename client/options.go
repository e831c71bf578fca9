package client

import (
	"time"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// options collects every kind of option. The interfaces below make an option
// that a method would ignore a compile error.
type options struct {
	read         protocol.ReadOptions
	rangeOptions protocol.RangeOptions
	requestID    string
	compares     []Compare
	keepsLease   bool
	lease        LeaseID
	ttl          *time.Duration // of a new lease with the ID lease
	order        *Order
	isReplay     *bool
	prefetches   bool
	// allowsAnyNode lets a local read leave the configured leaf.
	allowsAnyNode bool
}

type option interface{ apply(*options) }

func collectOptions[T option](list []T) options {
	if len(list) == 0 {
		return options{}
	}
	collected := new(options)
	for _, option := range list {
		option.apply(collected)
	}
	return *collected
}

// ReadOption is a [ConsistencyOption] or a [RangeOption].
type ReadOption interface {
	option
	isReadOption()
}

// TxnOption is a [ConsistencyOption], which affects a transaction that cannot write, a [RequestID]
// or a [RequestOption].
type TxnOption interface {
	option
	isTxnOption()
}

// WriteOption is a [RequestID], a [RequestOption] or the result of [If].
type WriteOption interface {
	PutOption
	isWriteOption()
}

// PutOption is a [WriteOption] or the result of [WithLease] or [WithTTL].
type PutOption interface {
	option
	isPutOption()
}

// ConsistencyOption selects how current a read is. The default is linearizable.
type ConsistencyOption func(*options)

func (o ConsistencyOption) apply(target *options) { o(target) }
func (ConsistencyOption) isReadOption()           {}
func (ConsistencyOption) isTxnOption()            {}

// Local reads the state of one node, which may lag. It needs no quorum, so it works offline.
// It reflects every result and watch event that the Client has returned. If no usable
// node has them, the error is [ErrBehind].
func Local() ConsistencyOption { return func(o *options) { o.read.Local = true } }

// AllowOlder is a [Local] read that may reflect less than the Client's earlier results, its own writes included.
// So it can read a leaf that went offline before it received them. [MinIndex] and [MaxStaleness] still apply.
func AllowOlder() ConsistencyOption {
	return func(o *options) { o.read.Local, o.read.AllowsOlder = true, true }
}

// MinIndex waits until the node has applied logIndex. With [Local] and the index
// of a write, the read reflects that write.
func MinIndex(logIndex uint64) ConsistencyOption {
	return func(o *options) { o.read.MinIndex = logIndex }
}

// MaxStaleness is a [Local] read that reflects every write acknowledged at least
// limit before it began. A limit that is not positive is a linearizable read.
func MaxStaleness(limit time.Duration) ConsistencyOption {
	return func(o *options) { o.read.Local, o.read.MaxStaleness = limit > 0, max(limit, 0) }
}

// RangeOption selects which versions and fields a read returns.
type RangeOption func(*options)

func (o RangeOption) apply(target *options) { o(target) }
func (RangeOption) isReadOption()           {}

// AtIndex reads the state at a past log index. Outside the node's history window the error is [ErrCompacted].
func AtIndex(logIndex uint64) RangeOption {
	return func(o *options) { o.rangeOptions.AtIndex = logIndex }
}

// KeysOnly omits the values.
func KeysOnly() RangeOption { return func(o *options) { o.rangeOptions.KeysOnly = true } }

// Limit returns at most keyCount keys. 0 means no limit.
func Limit(keyCount uint64) RangeOption { return func(o *options) { o.rangeOptions.Limit = keyCount } }

// Descending returns the keys from last to first.
func Descending() RangeOption { return func(o *options) { o.rangeOptions.Descending = true } }

// Prefetch makes a scan read up to 16 pages ahead of its caller, several of them at once.
// That is several times faster for a large range, and uses more of the node's cores meanwhile.
func Prefetch() RangeOption { return func(o *options) { o.prefetches = true } }

// RequestID names a write, so that repeating it within 24 hours, from any process
// with the same key, returns the first result instead of applying it again. The
// client's own retries are safe without it. That result may no longer describe the
// keys, so see [ReportReplay]. Another write with the same ID fails with [ErrRequestIDConflict].
//
// A member can have about two million such names at once. For more, use [NewTimedID], [SequenceID] or
// [RequestID.WithWindow].
type RequestID string

func (id RequestID) apply(target *options) { target.requestID = string(id) }
func (RequestID) isTxnOption()             {}
func (RequestID) isWriteOption()           {}
func (RequestID) isPutOption()             {}

// RequestOption modifies any write or transaction.
type RequestOption func(*options)

func (o RequestOption) apply(target *options) { o(target) }
func (RequestOption) isTxnOption()            {}
func (RequestOption) isWriteOption()          {}
func (RequestOption) isPutOption()            {}

// ReportReplay stores [TxnResult.IsReplay] in isReplay, also after [ErrCompareFailed]. Nil has no effect.
func ReportReplay(isReplay *bool) RequestOption { return func(o *options) { o.isReplay = isReplay } }

type guardOption []Compare

func (o guardOption) apply(target *options) { target.compares = append(target.compares, o...) }
func (guardOption) isWriteOption()          {}
func (guardOption) isPutOption()            {}

// If makes a write fail with [ErrCompareFailed] unless every compare holds.
func If(compares ...Compare) WriteOption { return guardOption(compares) }

type leaseOption LeaseID

func (o leaseOption) apply(target *options) { target.lease = LeaseID(o) }
func (leaseOption) isPutOption()            {}

// WithLease deletes the key when the lease ends.
func WithLease(id LeaseID) PutOption { return leaseOption(id) }
