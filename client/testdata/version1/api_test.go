// Package client_test declares the API of the first release. Do not edit it to make it compile.
package client_test

import (
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"net"
	"time"

	"github.com/delvane/peerlog/client"
)

var _ func(
	ctx context.Context, options ...client.ConsistencyOption,
) (client.MemberList, error) = new(client.Client).ListMembers
var _ func(
	ctx context.Context, change client.MemberChange, id ...client.RequestID,
) (client.MemberList, error) = new(client.Client).ChangeMembers
var _ func(ctx context.Context, name string) error = new(client.Client).MoveLeader
var _ func(ctx context.Context, node client.PublicKey) (client.NodeStatus, error) = new(client.Client).GetStatus
var _ func(
	ctx context.Context, node client.PublicKey, logIndex uint64, prefixes client.Prefixes,
) (client.StateHash, error) = new(client.Client).GetStateHash
var _ func(ctx context.Context, options ...client.ConsistencyOption) (uint64, error) = new(client.Client).GetLogIndex
var _ func(path string) (*client.Client, error) = client.Open
var _ func(config client.Config) (*client.Client, error) = client.New
var _ func() error = new(client.Client).Close
var _ func(text string) (client.PublicKey, error) = client.ParsePublicKey
var _ func(path string) (client.Config, error) = client.LoadConfig
var _ func(path string) error = new(client.Config).Save
var _ func() error = new(client.Config).Validate
var _ func() error = new(client.Seed).Validate
var _ func() string = new(client.Error).Error
var _ func(target error) bool = new(client.Error).Is
var _ func() error = new(client.Error).Unwrap
var _ func(
	ctx context.Context, key string, options ...client.ReadOption,
) (client.GetResult, error) = new(client.Client).Get
var _ func(
	ctx context.Context, keys client.Range, options ...client.ReadOption,
) (count, logIndex uint64, err error) = new(client.Client).Count
var _ func(
	ctx context.Context, keys client.Range, options ...client.ReadOption,
) (client.Page, error) = new(client.Client).List
var _ func(
	ctx context.Context, keys client.Range, options ...client.ReadOption,
) iter.Seq2[client.KeyValue, error] = new(client.Client).Scan
var _ func(
	ctx context.Context, keys client.Range, options ...client.ReadOption,
) iter.Seq2[client.Page, error] = new(client.Client).ScanPages
var _ func(
	ctx context.Context, key string, value []byte, options ...client.PutOption,
) (logIndex uint64, err error) = new(client.Client).Put
var _ func(
	ctx context.Context, key string, expectedModIndex uint64, value []byte, options ...client.PutOption,
) (logIndex uint64, err error) = new(client.Client).CompareAndSwap
var _ func(
	ctx context.Context, key string, options ...client.WriteOption,
) (client.DeleteResult, error) = new(client.Client).Delete
var _ func(
	ctx context.Context, keys client.Range, options ...client.WriteOption,
) (client.DeleteResult, error) = new(client.Client).DeleteRange
var _ func(
	ctx context.Context, topic string, value []byte, options ...client.WriteOption,
) (logIndex uint64, err error) = new(client.Client).Append
var _ func() string = new(client.LeaseID).String
var _ func() ([]byte, error) = new(client.LeaseID).MarshalText
var _ func(text []byte) error = new(client.LeaseID).UnmarshalText
var _ func(
	ctx context.Context, ttl time.Duration, id ...client.RequestID,
) (client.LeaseInfo, error) = new(client.Client).GrantLease
var _ func(ctx context.Context, lease client.LeaseID) (client.LeaseInfo, error) = new(client.Client).RenewLease
var _ func(ctx context.Context, lease client.LeaseID, id ...client.RequestID) error = new(client.Client).RevokeLease
var _ func(
	ctx context.Context, lease client.LeaseID, options ...client.ConsistencyOption,
) (client.LeaseInfo, error) = new(client.Client).GetLease
var _ func(
	ctx context.Context, options ...client.ConsistencyOption,
) ([]client.LeaseID, error) = new(client.Client).ListLeases
var _ func(ctx context.Context, ttl time.Duration) (*client.Lease, error) = new(client.Client).NewLease
var _ func(ctx context.Context, id client.LeaseID) (*client.Lease, error) = new(client.Client).ResumeLease
var _ func() client.LeaseID = new(client.Lease).ID
var _ func() time.Duration = new(client.Lease).TTL
var _ func() <-chan struct{} = new(client.Lease).Done
var _ func() context.Context = new(client.Lease).Context
var _ func() error = new(client.Lease).Err
var _ func(ctx context.Context) error = new(client.Lease).Revoke
var _ func() uint64 = new(client.Lock).Token
var _ func() string = new(client.Lock).Key
var _ func() client.Compare = new(client.Lock).Guard
var _ func() <-chan struct{} = new(client.Lock).Done
var _ func() context.Context = new(client.Lock).Context
var _ func() error = new(client.Lock).Err
var _ func(ctx context.Context) error = new(client.Lock).Unlock
var _ func() client.ConsistencyOption = client.Local
var _ func(logIndex uint64) client.ConsistencyOption = client.MinIndex
var _ func(limit time.Duration) client.ConsistencyOption = client.MaxStaleness
var _ func(logIndex uint64) client.RangeOption = client.AtIndex
var _ func() client.RangeOption = client.KeysOnly
var _ func(keyCount uint64) client.RangeOption = client.Limit
var _ func() client.RangeOption = client.Descending
var _ func(compares ...client.Compare) client.WriteOption = client.If
var _ func(id client.LeaseID) client.PutOption = client.WithLease
var _ func(key string) client.Range = client.Key
var _ func(prefix string) client.Range = client.Prefix
var _ func(start, end string) client.Range = client.Between
var _ func(key string) client.Field[[]byte] = client.Value
var _ func(key string) client.Field[uint64] = client.ModIndex
var _ func(key string) client.Field[uint64] = client.CreateIndex
var _ func(key string) client.Field[uint64] = client.Version
var _ func(key string) client.Field[client.LeaseID] = client.LeaseOf
var _ func(key string) client.Compare = client.Exists
var _ func(key string) client.Compare = client.Missing
var _ func(keys client.Range) client.Compare = client.Empty
var _ func(key string) client.Op = client.OpGet
var _ func(keys client.Range, options ...client.RangeOption) client.Op = client.OpList
var _ func(key string, value []byte) client.Op = client.OpPut
var _ func(key string) client.Op = client.OpDelete
var _ func(keys client.Range) client.Op = client.OpDeleteRange
var _ func(topic string, value []byte) client.Op = client.OpAppend
var _ func(txn client.Txn) client.Op = client.OpTxn
var _ func(id client.LeaseID) client.Op = new(client.Op).WithLease
var _ func() client.Op = new(client.Op).WithPrevious
var _ func(
	ctx context.Context, txn client.Txn, options ...client.TxnOption,
) (client.TxnResult, error) = new(client.Client).Txn
var _ func(
	ctx context.Context, txn client.Txn, done func(client.TxnResult, error), options ...client.TxnOption,
) = new(client.Client).TxnAsync
var _ func() string = new(client.EventType).String
var _ func(logIndex uint64) client.WatchOption = client.FromIndex
var _ func(logIndex uint64) client.WatchOption = client.ThroughIndex
var _ func() client.WatchOption = client.WithPrevious
var _ func(interval time.Duration) client.WatchOption = client.WithProgress
var _ func() client.WatchOption = client.WithAppended
var _ func(
	ctx context.Context, keys client.Range, options ...client.WatchOption,
) iter.Seq2[client.Event, error] = new(client.Client).Watch
var _ func(
	ctx context.Context, keys client.Range, logIndex uint64, options ...client.WatchOption,
) iter.Seq2[client.Event, error] = new(client.Client).FollowLog
var _ func(
	ctx context.Context, keys client.Range, options ...client.WatchOption,
) iter.Seq2[client.Batch, error] = new(client.Client).WatchBatches

var _ func(ctx context.Context, name string, ttl time.Duration) (*client.Lock, error) = new(client.Client).Lock
var _ func(ctx context.Context, name string) (*client.Lock, error) = new(client.Lease).Lock

var (
	_ uint64                                                      = client.MemberList{}.Version
	_ []client.Member                                             = client.MemberList{}.Members
	_ []client.Member                                             = client.MemberChange{}.Add
	_ []client.Member                                             = client.MemberChange{}.Update
	_ []string                                                    = client.MemberChange{}.Remove
	_ client.Role                                                 = client.NodeStatus{}.Role
	_ bool                                                        = client.NodeStatus{}.IsLeader
	_ uint64                                                      = client.NodeStatus{}.Term
	_ uint64                                                      = client.NodeStatus{}.LogIndex
	_ json.RawMessage                                             = client.NodeStatus{}.Document
	_ [16]byte                                                    = client.StateHash{}.Hash
	_ uint64                                                      = client.StateHash{}.KeyCount
	_ client.PublicKey                                            = client.Seed{}.Key
	_ client.Role                                                 = client.Seed{}.Role
	_ []string                                                    = client.Seed{}.Addresses
	_ client.ClusterID                                            = client.Config{}.ClusterID
	_ string                                                      = client.Config{}.KeyFile
	_ string                                                      = client.Config{}.DialProxy
	_ string                                                      = client.Config{}.Node
	_ bool                                                        = client.Config{}.NodeOnly
	_ client.Duration                                             = client.Config{}.RetryTimeout
	_ []client.Seed                                               = client.Config{}.Seeds
	_ map[string]client.Seed                                      = client.Config{}.Nodes
	_ func(ctx context.Context, address string) (net.Conn, error) = client.Config{}.Dial
	_ *slog.Logger                                                = client.Config{}.Logger
	_ uint64                                                      = client.Error{}.OldestIndex
	_ uint64                                                      = client.GetResult{}.LogIndex
	_ uint64                                                      = client.DeleteResult{}.Count
	_ uint64                                                      = client.DeleteResult{}.LogIndex
	_ []client.KeyValue                                           = client.Page{}.KeyValues
	_ uint64                                                      = client.Page{}.LogIndex
	_ client.LeaseID                                              = client.LeaseInfo{}.ID
	_ time.Duration                                               = client.LeaseInfo{}.TTL
	_ time.Duration                                               = client.LeaseInfo{}.Remaining
	_ []string                                                    = client.LeaseInfo{}.Keys
	_ string                                                      = client.KeyValue{}.Key
	_ []byte                                                      = client.KeyValue{}.Value
	_ uint64                                                      = client.KeyValue{}.CreateIndex
	_ uint64                                                      = client.KeyValue{}.ModIndex
	_ uint64                                                      = client.KeyValue{}.Version
	_ client.LeaseID                                              = client.KeyValue{}.Lease
	_ []client.Compare                                            = client.Txn{}.If
	_ []client.Op                                                 = client.Txn{}.Then
	_ []client.Op                                                 = client.Txn{}.Else
	_ bool                                                        = client.TxnResult{}.Succeeded
	_ uint64                                                      = client.TxnResult{}.LogIndex
	_ []client.OpResult                                           = client.TxnResult{}.Results
	_ []client.KeyValue                                           = client.OpResult{}.KeyValues
	_ uint64                                                      = client.OpResult{}.Count
	_ bool                                                        = client.OpResult{}.More
	_ *client.TxnResult                                           = client.OpResult{}.Txn
	_ client.EventType                                            = client.Event{}.Type
	_ *client.KeyValue                                            = client.Event{}.Previous
	_ []client.Event                                              = client.Batch{}.Events
	_ uint64                                                      = client.Batch{}.LogIndex
)

var _ = []any{
	client.ErrNotApplied,
	client.ErrUnknownOutcome,
	client.ErrKeyNotFound,
	client.ErrCompareFailed,
	client.ErrUnavailable,
	client.ErrOverloaded,
	client.ErrQuotaExceeded,
	client.ErrInvalidArgument,
	client.ErrTooLarge,
	client.ErrPermissionDenied,
	client.ErrNotHeld,
	client.ErrCompacted,
	client.ErrFutureIndex,
	client.ErrLeaseNotFound,
	client.ErrRequestIDExpired,
	client.ErrRequestIDConflict,
	client.ErrMembershipRefused,
	client.ErrClosed,
	client.ErrLeaseNotRenewed,
	client.ErrLeaseRevoked,
	client.ErrUnlocked,
	client.RoleVoter,
	client.RoleFollower,
	client.RoleLeaf,
	client.RoleClient,
	client.RoleRelay,
	client.EventPut,
	client.EventDelete,
	client.EventAppend,
}
