package lock

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// GetHolder returns the oldest key in the queue of name, or nil, and the log index of the read. That key leads the
// election name. For a lock, see GetLockHolder.
func GetHolder(ctx context.Context, backend Backend, name []byte) (*record.KeyValue, uint64, error) {
	return readHolder(ctx, backend, name, 0)
}

// readHolder reads at atIndex, which this node has reached. With 0 the read is linearizable.
func readHolder(ctx context.Context, backend Backend, name []byte, atIndex uint64) (*record.KeyValue, uint64, error) {
	readFirst := newFirstKeyOperation(newQueueRange(name), protocol.RangeOptions{AtIndex: atIndex})
	response, err := backend.Execute(ctx, &protocol.Request{
		Kind: protocol.KindTxn, Txn: &protocol.Txn{Then: []protocol.Operation{readFirst}},
		Read: protocol.ReadOptions{Local: atIndex != 0, MinIndex: atIndex},
	})
	if err != nil {
		return nil, 0, err
	}
	logIndex := cmp.Or(atIndex, response.LogIndex)
	if holders := response.Txn.Results[0].KeyValues; len(holders) > 0 {
		return &holders[0], logIndex, nil
	}
	return nil, logIndex, nil
}

type needsHistoryKey struct{}

// NeedsHistory reports whether a Backend's watch with ctx must wait for history that its node is still copying.
// The other watches of this package can read the current state instead.
func NeedsHistory(ctx context.Context) bool { return ctx.Value(needsHistoryKey{}) != nil }

// holderChange is the log index at which a holder ended, or a free lock got one. Its zero value means now.
type holderChange struct {
	logIndex uint64
	// minCreateIndex is at most the create index of every contender at logIndex.
	minCreateIndex uint64
}

// Observe sends the holder of the lock name, each new value of that holder, and then the next holder, until ctx ends
// or send fails. It omits no holder: if it needs events that the log lacks, it fails with CodeCompacted.
func Observe(
	ctx context.Context, backend Backend, name []byte, send func(holder *record.KeyValue, logIndex uint64) error,
) error {
	ctx = context.WithValue(ctx, needsHistoryKey{}, true)
	var change holderChange
	for {
		var err error
		change, err = observeHolder(ctx, backend, name, change, send)
		if err != nil {
			return err
		}
	}
}

// observeHolder follows the holder after change. It returns the next change, or else the zero value.
func observeHolder(
	ctx context.Context, backend Backend, name []byte, change holderChange, send func(*record.KeyValue, uint64) error,
) (next holderChange, _ error) {
	holder, logIndex, err := readHolder(ctx, backend, name, change.logIndex)
	if change.logIndex != 0 && protocol.GetCode(err) == protocol.CodeCompacted {
		logIndex = change.logIndex
		holder, err = replayHolder(ctx, backend, name, change)
	}
	if err != nil {
		return next, err
	}
	request := &protocol.WatchRequest{KeyRange: newQueueRange(name), StartIndex: logIndex + 1}
	if holder != nil {
		if err := send(holder, logIndex); err != nil {
			return next, err
		}
		request.KeyRange = protocol.KeyRange{Key: holder.Key}
	}
	err = backend.Watch(ctx, request, func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			switch {
			case holder == nil:
				next = holderChange{logIndex: event.ModIndex, minCreateIndex: event.ModIndex}
				return errStopWatch
			case event.Kind == record.KindDelete:
				next = holderChange{logIndex: event.ModIndex, minCreateIndex: holder.CreateIndex}
				return errStopWatch
			}
			if err := send(&event.KeyValue, event.ModIndex); err != nil {
				return err
			}
		}
		return nil
	})
	return next, ignoreStop(err)
}

// replayHolder returns the holder after change, or nil, from the log. The log reaches further back than reads do,
// whose history window also ends at each snapshot install.
func replayHolder(ctx context.Context, backend Backend, name []byte, change holderChange) (*record.KeyValue, error) {
	contenders := map[string]record.KeyValue{}
	request := &protocol.WatchRequest{
		KeyRange: newQueueRange(name), StartIndex: change.minCreateIndex, EndIndex: change.logIndex,
	}
	err := backend.Watch(ctx, request, func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			if event.Kind == record.KindDelete {
				delete(contenders, string(event.Key))
				continue
			}
			contender := event.KeyValue // whose slices would retain the whole response
			contender.Key, contender.Value = slices.Clone(event.Key), slices.Clone(event.Value)
			contenders[string(event.Key)] = contender
		}
		return nil
	})
	if err != nil || len(contenders) == 0 {
		return nil, err
	}
	return new(slices.MinFunc(slices.Collect(maps.Values(contenders)), func(a, b record.KeyValue) int {
		return cmp.Or(cmp.Compare(a.CreateIndex, b.CreateIndex), bytes.Compare(a.Key, b.Key))
	})), nil
}
