package lock

import (
	"context"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// GetHolder returns the key that holds the lock name, or nil, and the log index of the read.
func GetHolder(ctx context.Context, backend Backend, name []byte) (*record.KeyValue, uint64, error) {
	response, err := executeTxn(ctx, backend, &protocol.Txn{
		Then: []protocol.Operation{newFirstKeyOperation(newQueueRange(name), protocol.RangeOptions{})},
	})
	if err != nil {
		return nil, 0, err
	}
	if holders := response.Txn.Results[0].KeyValues; len(holders) > 0 {
		return &holders[0], response.LogIndex, nil
	}
	return nil, response.LogIndex, nil
}

// Observe sends the holder of the lock name, each new value of that holder, and
// then the next holder, until ctx ends or send fails. It may omit a holder that
// has already released the lock.
func Observe(ctx context.Context, backend Backend, name []byte, send func(holder *record.KeyValue, logIndex uint64) error) error {
	sendValues := func(response *protocol.WatchResponse) error {
		for _, event := range response.Events {
			if event.Kind == record.KindDelete {
				return errStopWatch
			}
			if err := send(&event.KeyValue, event.ModIndex); err != nil {
				return err
			}
		}
		return nil
	}
	for {
		holder, logIndex, err := GetHolder(ctx, backend, name)
		if err != nil {
			return err
		}
		request, receive := &protocol.WatchRequest{KeyRange: newQueueRange(name), StartIndex: logIndex + 1}, stopAtFirstEvent
		if holder != nil {
			if err := send(holder, logIndex); err != nil {
				return err
			}
			request.KeyRange, receive = protocol.KeyRange{Key: holder.Key}, sendValues
		}
		if err := ignoreStop(backend.Watch(ctx, request, receive)); err != nil && protocol.GetCode(err) != protocol.CodeCompacted {
			return err
		}
	}
}
