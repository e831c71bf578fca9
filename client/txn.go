package client

import (
	"bytes"
	"context"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/network/rpc"
)

// KeyValue is one version of a key.
type KeyValue struct {
	Key   string
	Value []byte
	// CreateIndex is the log index of the put that created the key.
	CreateIndex uint64
	// ModIndex is the log index of this version.
	ModIndex uint64
	// Version counts the puts since the key was created, from 1.
	Version uint64
	// Lease is the lease that the key ends with, or 0.
	Lease LeaseID
}

// convertKeyValue copies the value, so that a caller who keeps it does not keep the whole response.
func convertKeyValue(source *record.KeyValue) KeyValue {
	return KeyValue{
		Key:         string(source.Key),
		Value:       bytes.Clone(source.Value),
		CreateIndex: source.CreateIndex,
		ModIndex:    source.ModIndex,
		Version:     source.Version,
		Lease:       LeaseID(source.Lease),
	}
}

// Range is a set of keys. The zero value is invalid.
type Range struct{ keyRange protocol.KeyRange }

// Key selects one key.
func Key(key string) Range { return Range{protocol.KeyRange{Key: []byte(key)}} }

// Prefix selects the keys that start with prefix. The empty prefix selects every key.
func Prefix(prefix string) Range { return Range{protocol.NewPrefixRange([]byte(prefix))} }

// Between selects the keys from start up to, but not including, end. An empty bound is unbounded.
func Between(start, end string) Range {
	if end == "\x00" { // below every key, but the wire form of "unbounded"
		start, end = "\x01", "\x01"
	}
	return Range{protocol.KeyRange{Key: []byte(max(start, "\x00")), End: []byte(max(end, "\x00"))}}
}

// Compare is a condition of a transaction or of [If].
type Compare struct{ compare protocol.Compare }

// Field is a field of a key, from which a [Compare] is built. A missing key has 0
// in every numeric field, and fails every comparison of its value.
type Field[T uint64 | []byte | LeaseID] struct {
	key   string
	field protocol.Field
}

// Value is the value of key.
func Value(key string) Field[[]byte] { return Field[[]byte]{key, protocol.FieldValue} }

// ModIndex is the log index of the last put of key.
func ModIndex(key string) Field[uint64] { return Field[uint64]{key, protocol.FieldModIndex} }

// CreateIndex is the log index of the put that created key.
func CreateIndex(key string) Field[uint64] { return Field[uint64]{key, protocol.FieldCreateIndex} }

// Version is the number of puts of key since it was created.
func Version(key string) Field[uint64] { return Field[uint64]{key, protocol.FieldVersion} }

// LeaseOf is the lease of key.
func LeaseOf(key string) Field[LeaseID] { return Field[LeaseID]{key, protocol.FieldLease} }

// Equal holds if the field equals operand.
func (f Field[T]) Equal(operand T) Compare { return f.newCompare(protocol.RelationEqual, operand) }

// NotEqual holds if the field differs from operand.
func (f Field[T]) NotEqual(operand T) Compare {
	return f.newCompare(protocol.RelationNotEqual, operand)
}

// Less holds if the field is below operand.
func (f Field[T]) Less(operand T) Compare { return f.newCompare(protocol.RelationLess, operand) }

// Greater holds if the field is above operand.
func (f Field[T]) Greater(operand T) Compare { return f.newCompare(protocol.RelationGreater, operand) }

func (f Field[T]) newCompare(relation protocol.Relation, operand T) Compare {
	compare := protocol.Compare{KeyRange: Key(f.key).keyRange, Field: f.field, Relation: relation}
	switch operand := any(operand).(type) {
	case []byte:
		compare.Value = operand
	case uint64:
		compare.Number = int64(min(operand, 1<<63-1))
	case LeaseID:
		compare.Number = int64(operand)
	}
	return Compare{compare}
}

// Exists holds if key exists.
func Exists(key string) Compare { return Version(key).Greater(0) }

// Missing holds if key does not exist.
func Missing(key string) Compare { return Version(key).Equal(0) }

// Empty holds if no key in keys exists.
func Empty(keys Range) Compare {
	return Compare{protocol.Compare{KeyRange: keys.keyRange, Field: protocol.FieldVersion}}
}

// Op is one step of a transaction.
type Op struct{ operation protocol.Operation }

// OpGet reads key.
func OpGet(key string) Op { return OpList(Key(key)) }

// OpList reads keys, whose total size must fit in one response of 64 MiB.
func OpList(keys Range, options ...RangeOption) Op {
	operation := protocol.Operation{Kind: protocol.OperationRange, KeyRange: keys.keyRange}
	if len(options) > 0 {
		operation.Range = new(collectOptions(options).rangeOptions)
	}
	return Op{operation}
}

// OpPut sets key to value.
func OpPut(key string, value []byte) Op {
	return Op{protocol.Operation{Kind: protocol.OperationPut, KeyRange: Key(key).keyRange, Value: value}}
}

// OpDelete deletes key.
func OpDelete(key string) Op { return OpDeleteRange(Key(key)) }

// OpDeleteRange deletes keys.
func OpDeleteRange(keys Range) Op {
	return Op{protocol.Operation{Kind: protocol.OperationDelete, KeyRange: keys.keyRange}}
}

// OpAppend appends an event to the log. See [Client.Append].
func OpAppend(topic string, value []byte) Op {
	return Op{protocol.Operation{Kind: protocol.OperationAppend, KeyRange: Key(topic).keyRange, Value: value}}
}

// OpTxn nests a transaction.
func OpTxn(txn Txn) Op {
	return Op{protocol.Operation{Kind: protocol.OperationTxn, Txn: txn.convertInto(&protocol.Txn{})}}
}

// WithLease makes a put attach its key to a lease.
func (o Op) WithLease(id LeaseID) Op {
	o.operation.Lease = int64(id)
	return o
}

// WithPrevious makes a put or delete return the versions that it replaces.
func (o Op) WithPrevious() Op {
	o.operation.PreviousValue = true
	return o
}

// Txn runs Then if every compare of If holds, and otherwise Else, atomically.
// Its writes share one log index. It may write each key once.
type Txn struct {
	If   []Compare
	Then []Op
	Else []Op
}

// convertInto appends the parts of t to target, and returns target.
func (t Txn) convertInto(target *protocol.Txn) *protocol.Txn {
	target.Compares = slices.Grow(target.Compares, len(t.If))
	for index := range t.If {
		target.Compares = append(target.Compares, t.If[index].compare)
	}
	target.Then, target.Else = appendOps(target.Then, t.Then), appendOps(target.Else, t.Else)
	return target
}

func appendOps(operations []protocol.Operation, ops []Op) []protocol.Operation {
	operations = slices.Grow(operations, len(ops))
	for index := range ops {
		operations = append(operations, ops[index].operation)
	}
	return operations
}

// TxnResult is the result of a transaction.
type TxnResult struct {
	// Succeeded reports whether Then ran.
	Succeeded bool
	// LogIndex is the index after the transaction.
	LogIndex uint64
	// IsReplay reports that this call changed nothing, and that this is the result of an earlier
	// call with the same [RequestID]. See [ReportReplay].
	IsReplay bool
	// Results has one element for each operation of the branch that ran.
	Results []OpResult
}

// OpResult is the result of one operation.
type OpResult struct {
	// KeyValues holds the keys read, or with [Op.WithPrevious] the versions replaced.
	KeyValues []KeyValue
	// Count is the number of keys in the range of a read, or the number deleted.
	Count uint64
	// More reports that [Limit] omitted keys.
	More bool
	// Txn is the result of a nested transaction.
	Txn *TxnResult
}

func convertTxnResult(source *protocol.TxnResult, logIndex uint64) TxnResult {
	converted := TxnResult{Succeeded: source.Succeeded, LogIndex: logIndex, Results: make([]OpResult, len(source.Results))}
	for index := range source.Results {
		from, to := &source.Results[index], &converted.Results[index]
		to.Count, to.More = from.Count, from.More
		if len(from.KeyValues) > 0 {
			to.KeyValues = make([]KeyValue, len(from.KeyValues))
		}
		for index := range from.KeyValues {
			to.KeyValues[index] = convertKeyValue(&from.KeyValues[index])
		}
		if from.Txn != nil {
			to.Txn = new(convertTxnResult(from.Txn, logIndex))
		}
	}
	return converted
}

func newTxnRequest(txn Txn, options options) *protocol.Request {
	request := protocol.NewTxnRequest()
	txn.convertInto(request.Txn)
	if request.IsWrite() {
		request.ID.Name = options.requestID
	} else {
		request.Read = options.read
	}
	if options.ttl != nil {
		request.Lease = int64(options.lease)
		request.TTL = *options.ttl
	}
	return request
}

// Txn executes txn. A failed compare is not an error; see [TxnResult.Succeeded].
func (c *Client) Txn(ctx context.Context, txn Txn, options ...TxnOption) (TxnResult, error) {
	return c.executeTxn(ctx, txn, collectOptions(options))
}

func (c *Client) executeTxn(ctx context.Context, txn Txn, options options) (TxnResult, error) {
	request := newTxnRequest(txn, options)
	target, err := c.getTarget(request, &options)
	if err == nil {
		err = c.committers.waitBeforeTxn(ctx, request.Txn)
	}
	var response *protocol.Response
	if err == nil {
		response, err = target.Execute(ctx, request)
	}
	return finishTxn(request, options.isReplay, response, err)
}

// getTarget applies the options that are not part of request.
func (c *Client) getTarget(request *protocol.Request, options *options) (rpc.Target, error) {
	target := c.rpc.OnNode(PublicKey{})
	if options.allowsAnyNode {
		target = target.WithAnyNode()
	}
	if order := options.order; order != nil {
		if order.client != c {
			return target, protocol.Errorf(protocol.CodeInvalidArgument, "the order belongs to another Client")
		}
		target = target.WithOrder(order.order)
	}
	return target, nil
}

// finishTxn converts the outcome of request, and sets isReplay unless it is nil.
func finishTxn(request *protocol.Request, isReplay *bool, response *protocol.Response, err error) (TxnResult, error) {
	if err == nil {
		err = checkResponse(request, response)
	}
	if isReplay != nil {
		*isReplay = err == nil && response.IsReplay
	}
	if err != nil {
		return TxnResult{}, convertError(err, request.IsWrite())
	}
	result := convertTxnResult(response.Txn, response.LogIndex)
	result.IsReplay = response.IsReplay
	return result, nil
}

// TxnAsync starts txn without blocking, and copies it before returning. It calls
// done exactly once, on any goroutine; done must not block. Transactions in flight
// together have no order without [InOrder]. Beyond 256 MiB of them, the error is [ErrOverloaded].
func (c *Client) TxnAsync(ctx context.Context, txn Txn, done func(TxnResult, error), options ...TxnOption) {
	collected := collectOptions(options)
	request, isReplay := newTxnRequest(txn, collected), collected.isReplay
	finish := func(response *protocol.Response, err error) { done(finishTxn(request, isReplay, response, err)) }
	target, err := c.getTarget(request, &collected)
	if err != nil {
		finish(nil, err)
		return
	}
	target.Submit(ctx, request, finish)
}
