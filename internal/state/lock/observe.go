package lock

import (
	"cmp"
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// GetHolder returns the key that holds the lock name, or nil, and the log index of the read.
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

// Observe sends the holder of the lock name, each new value of that holder, and then the next holder, until ctx ends
// or send fails. It omits a holder only if it falls behind the node's history.
func Observe(
	ctx context.Context, backend Backend, name []byte, send func(holder *record.KeyValue, logIndex uint64) error,
) error {
	var changeIndex uint64
	for {
		var err error
		changeIndex, err = observeHolder(ctx, backend, name, changeIndex, send)
		if err != nil && protocol.GetCode(err) != protocol.CodeCompacted {
			return err
		}
	}
}

// observeHolder follows the holder at atIndex. It returns the log index at which the holder changed, or else 0.
func observeHolder(
	ctx context.Context, backend Backend, name []byte, atIndex uint64, send func(*record.KeyValue, uint64) error,
) (changeIndex uint64, _ error) {
	holder, logIndex, err := readHolder(ctx, backend, name, atIndex)
	if err != nil {
		return 0, err
	}
	request := &protocol.WatchRequest{KeyRange: newQueueRange(name), StartIndex: logIndex + 1}
	if holder != nil {
		if err := send(holder, logIndex); err != nil {
			return 0, err
		}
		request.KeyRange = protocol.KeyRange{Key: holder.Key}
	}
	err = backend.Watch(ctx, request, func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			if holder == nil || event.Kind == record.KindDelete {
				changeIndex = event.ModIndex
				return errStopWatch
			}
			if err := send(&event.KeyValue, event.ModIndex); err != nil {
				return err
			}
		}
		return nil
	})
	return changeIndex, ignoreStop(err)
}
