package main

import (
	"cmp"
	"context"
	"errors"
	"time"
	"unique"

	"github.com/delvane/peerlog/client"
)

// API is what the workloads need of the Go client, the etcd client and the CLI.
type API interface {
	// executeRequest returns the index and the result of request. A read at a past index may report index 0.
	executeRequest(ctx context.Context, request *Request) (uint64, *TxnResult, error)
	// runWatch calls handle until watch ends.
	runWatch(ctx context.Context, watch *Watch, handle func(WatchBatch)) error
	// classifyError sets Outcome, Cause and, for a compaction, Index.
	classifyError(err error) Call
}

// LeaseAPI is the lease methods of the Go client and the etcd client.
type LeaseAPI interface {
	grantLease(ctx context.Context, ttl time.Duration) (int64, error)
	renewLease(ctx context.Context, lease int64) error
	revokeLease(ctx context.Context, lease int64) error
	readLease(ctx context.Context, lease int64, isLocal bool) (keys []string, remaining time.Duration, err error)
	listLeases(ctx context.Context) ([]int64, error)
}

func internKey(key string) string { return unique.Make(key).Value() }

type goAPI struct{ *client.Client }

var goCauses = map[error]string{
	client.ErrCompacted: causeCompacted, client.ErrFutureIndex: causeFutureIndex,
	client.ErrLeaseNotFound:    causeLeaseNotFound,
	client.ErrPermissionDenied: causeDenied, client.ErrNotHeld: causeNotHeld, client.ErrRequestIDConflict: causeConflict,
	client.ErrRequestIDExpired: causeExpired, client.ErrInvalidArgument: causeInvalid,
	client.ErrCompareFailed: causeCompareFailed,
}

func (goAPI) classifyError(err error) (call Call) {
	if errors.Is(err, client.ErrNotApplied) {
		call.Outcome = outcomeNotApplied
	}
	for target, cause := range goCauses {
		if errors.Is(err, target) {
			call.Cause = cause
		}
	}
	if typed, isTyped := errors.AsType[*client.Error](err); isTyped && call.Cause == causeCompacted {
		call.Index = typed.OldestIndex
	} else if isTyped && typed.OldestIndex != 0 && errors.Is(err, client.ErrUnavailable) {
		call.Cause, call.Index = causeNodeLacks, typed.OldestIndex
	}
	return call
}

func convertGoKeyValue(source client.KeyValue) KeyValue {
	return KeyValue{internKey(source.Key), decodeValue(source.Value), source.CreateIndex, source.ModIndex, source.Version,
		int64(source.Lease)}
}

func convertGoKeyValues(sources []client.KeyValue) (converted []KeyValue) {
	for _, source := range sources {
		converted = append(converted, convertGoKeyValue(source))
	}
	return converted
}

func convertGoResult(source client.TxnResult) *TxnResult {
	converted := &TxnResult{Succeeded: source.Succeeded, Results: make([]OpResult, len(source.Results))}
	for index, result := range source.Results {
		converted.Results[index] = OpResult{KeyValues: convertGoKeyValues(result.KeyValues), Count: result.Count,
			HasMore: result.More}
		if result.Txn != nil {
			converted.Results[index].Txn = convertGoResult(*result.Txn)
		}
	}
	return converted
}

func buildGoRange(keys Range) client.Range {
	switch keys.End {
	case "":
		return client.Key(keys.Start)
	case unboundedEnd:
		return client.Between(keys.Start, "")
	}
	return client.Between(keys.Start, keys.End)
}

func buildGoRelation[T uint64 | []byte | client.LeaseID](field client.Field[T], relation string,
	operand T) client.Compare {
	return map[string]func(T) client.Compare{"=": field.Equal, "!=": field.NotEqual, "<": field.Less,
		">": field.Greater}[relation](operand)
}

// buildGoCompare accepts a range only in the compare "version = 0".
func buildGoCompare(compare Compare) client.Compare {
	switch {
	case compare.End != "":
		return client.Empty(buildGoRange(compare.Range))
	case compare.Field == fieldValue:
		return buildGoRelation(client.Value(compare.Start), compare.Relation, encodeValue(ValueID(compare.Operand)))
	case compare.Field == fieldLease:
		return buildGoRelation(client.LeaseOf(compare.Start), compare.Relation, client.LeaseID(compare.Operand))
	}
	getField := map[Field]func(string) client.Field[uint64]{fieldVersion: client.Version,
		fieldCreateIndex: client.CreateIndex, fieldModIndex: client.ModIndex}[compare.Field]
	return buildGoRelation(getField(compare.Start), compare.Relation, uint64(compare.Operand))
}

func buildGoRangeOptions(options *RangeOptions) []client.RangeOption {
	if options == nil {
		return nil
	}
	built := []client.RangeOption{client.Limit(options.Limit), client.AtIndex(options.AtIndex)}
	if options.IsKeysOnly {
		built = append(built, client.KeysOnly())
	}
	if options.IsDescending {
		built = append(built, client.Descending())
	}
	return built
}

func buildGoOps(ops []Op) (built []client.Op) {
	for _, op := range ops {
		var next client.Op
		switch op.Kind {
		case kindRange:
			next = client.OpList(buildGoRange(op.Range), buildGoRangeOptions(op.Options)...)
		case kindPut:
			next = client.OpPut(op.Start, encodeValue(op.Value)).WithLease(client.LeaseID(op.Lease))
		case kindDelete:
			next = client.OpDeleteRange(buildGoRange(op.Range))
		case kindAppend:
			next = client.OpAppend(op.Start, encodeValue(op.Value))
		case kindTxn:
			next = client.OpTxn(buildGoTxn(op.Txn))
		}
		if op.HasPrevious {
			next = next.WithPrevious()
		}
		built = append(built, next)
	}
	return built
}

func buildGoTxn(txn *Txn) client.Txn {
	built := client.Txn{Then: buildGoOps(txn.Then), Else: buildGoOps(txn.Else)}
	for _, compare := range txn.If {
		built.If = append(built.If, buildGoCompare(compare))
	}
	return built
}

func newSingleResult(result OpResult) *TxnResult {
	return &TxnResult{Succeeded: true, Results: []OpResult{result}}
}

func (a goAPI) executeRequest(ctx context.Context, request *Request) (uint64, *TxnResult, error) {
	consistency := []client.ConsistencyOption{client.MinIndex(request.MinIndex)}
	switch request.Consistency {
	case consistencyLocal:
		consistency = append(consistency, client.Local())
	case consistencyMaxStaleness:
		consistency = append(consistency, client.MaxStaleness(request.MaxStaleness))
	}
	if request.Method == "txn" {
		options := []client.TxnOption{client.RequestID(request.RequestID)}
		for _, option := range consistency {
			options = append(options, option)
		}
		result, err := a.Txn(ctx, buildGoTxn(&request.Txn), options...)
		return result.LogIndex, convertGoResult(result), err
	}
	op := request.Txn.Then[0]
	var options []client.ReadOption
	for _, option := range consistency {
		options = append(options, option)
	}
	for _, option := range buildGoRangeOptions(op.Options) {
		options = append(options, option)
	}
	var index uint64
	var err error
	result := OpResult{OmitsCount: true}
	switch request.Method {
	case "get key":
		var found client.GetResult
		if found, err = a.Get(ctx, op.Start, options...); err == nil {
			result.KeyValues = []KeyValue{convertGoKeyValue(found.KeyValue)}
		} else if errors.Is(err, client.ErrKeyNotFound) {
			err = nil
		}
		index = found.LogIndex
	case "count":
		result.OmitsCount = false
		result.Count, index, err = a.Count(ctx, buildGoRange(op.Range), options...)
	default:
		var page client.Page
		page, err = a.List(ctx, buildGoRange(op.Range), options...)
		index, result.KeyValues = page.LogIndex, convertGoKeyValues(page.KeyValues)
	}
	if op.Options != nil && op.Options.AtIndex != 0 && index == op.Options.AtIndex {
		index = 0
	}
	return index, newSingleResult(result), err
}

var goEventKinds = map[client.EventType]Kind{client.EventPut: kindPut, client.EventDelete: kindDelete,
	client.EventAppend: kindAppend, client.EventMemberChange: kindMember}

func (a goAPI) runWatch(ctx context.Context, watch *Watch, handle func(WatchBatch)) error {
	options := []client.WatchOption{client.FromIndex(watch.FromIndex), client.WithProgress(200 * time.Millisecond)}
	if watch.ThroughIndex != 0 {
		options = append(options, client.ThroughIndex(watch.ThroughIndex))
	}
	if watch.HasMemberChanges {
		options = append(options, client.WithMemberChanges())
	}
	if watch.HasAppended {
		options = append(options, client.WithAppended())
	}
	if watch.HasPrevious {
		options = append(options, client.WithPrevious())
	}
	for batch, err := range a.WatchBatches(ctx, buildGoRange(watch.Range), options...) {
		if err != nil {
			return err
		}
		converted := WatchBatch{Time: getTime(), ThroughIndex: batch.LogIndex, Events: make([]Event, len(batch.Events))}
		for index, event := range batch.Events {
			converted.Events[index] = Event{Kind: goEventKinds[event.Type], KeyValue: convertGoKeyValue(event.KeyValue),
				IsPreviousUnavailable: event.IsPreviousUnavailable}
			converted.Events[index].Writer, converted.Events[index].IsQueued = internKey(event.Writer), !event.QueuedAt.IsZero()
			if event.Member != nil {
				after := event.Member.After
				converted.Events[index].IsVoting = after != nil && after.Role == client.RoleVoter && !after.Learner
				converted.Events[index].Key = cmp.Or(event.Member.After, event.Member.Before).Name
			}
			if event.Previous != nil {
				converted.Events[index].Previous = new(convertGoKeyValue(*event.Previous))
			}
		}
		handle(converted)
	}
	return nil
}

func (a goAPI) grantLease(ctx context.Context, ttl time.Duration) (int64, error) {
	info, err := a.GrantLease(ctx, ttl)
	return int64(info.ID), err
}

func (a goAPI) renewLease(ctx context.Context, lease int64) error {
	_, err := a.RenewLease(ctx, client.LeaseID(lease))
	return err
}

func (a goAPI) revokeLease(ctx context.Context, lease int64) error {
	return a.RevokeLease(ctx, client.LeaseID(lease))
}

func (a goAPI) readLease(ctx context.Context, lease int64, isLocal bool) ([]string, time.Duration, error) {
	var options []client.ConsistencyOption
	if isLocal {
		options = append(options, client.Local())
	}
	info, err := a.GetLease(ctx, client.LeaseID(lease), options...)
	return info.Keys, info.Remaining, err
}

func (a goAPI) listLeases(ctx context.Context) (ids []int64, err error) {
	listed, err := a.ListLeases(ctx)
	for _, id := range listed {
		ids = append(ids, int64(id))
	}
	return ids, err
}
