package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/delvane/peerlog/internal/format/protocol"
)

const scanPageBytes = 1 << 20

// GetResult is the result of [Client.Get].
type GetResult struct {
	KeyValue
	// LogIndex is the index that the read reflects.
	LogIndex uint64
}

// DeleteResult is the result of a delete.
type DeleteResult struct {
	Count    uint64
	LogIndex uint64
}

// Page holds keys in order, as they were at LogIndex.
type Page struct {
	KeyValues []KeyValue
	LogIndex  uint64
}

// Get reads key. If it does not exist, the error is [ErrKeyNotFound] and the result has only LogIndex.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (GetResult, error) {
	result, logIndex, err := c.readRange(ctx, Key(key).keyRange, collectOptions(options))
	if err != nil {
		return GetResult{}, err
	}
	if len(result.KeyValues) == 0 {
		return GetResult{LogIndex: logIndex}, &Error{detail: fmt.Errorf("%w: %q", ErrKeyNotFound, key)}
	}
	return GetResult{result.KeyValues[0], logIndex}, nil
}

// Count returns the number of keys in keys, and the log index that it reflects.
func (c *Client) Count(ctx context.Context, keys Range, options ...ReadOption) (count, logIndex uint64, err error) {
	collected := collectOptions(options)
	collected.rangeOptions.CountOnly = true
	result, logIndex, err := c.readRange(ctx, keys.keyRange, collected)
	return result.Count, logIndex, err
}

// List reads all of keys at one log index.
func (c *Client) List(ctx context.Context, keys Range, options ...ReadOption) (Page, error) {
	var all Page
	for page, err := range c.ScanPages(ctx, keys, options...) {
		if err != nil {
			return Page{}, err
		}
		all = Page{append(all.KeyValues, page.KeyValues...), page.LogIndex}
	}
	return all, nil
}

// Scan iterates over keys at one log index, and holds one page of them in memory.
// An error ends it; [ErrCompacted] means that it outlasted the history window.
func (c *Client) Scan(ctx context.Context, keys Range, options ...ReadOption) iter.Seq2[KeyValue, error] {
	return func(yield func(KeyValue, error) bool) {
		for page, err := range c.ScanPages(ctx, keys, options...) {
			if err != nil {
				yield(KeyValue{}, err)
			}
			for _, keyValue := range page.KeyValues {
				if !yield(keyValue, nil) {
					return
				}
			}
		}
	}
}

// ScanPages is like [Client.Scan], in pages of about 1 MiB. It yields at least one page or an error.
func (c *Client) ScanPages(ctx context.Context, keys Range, options ...ReadOption) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		scan := newRangeScan(c, keys, collectOptions(options))
		if scan.options.prefetches {
			scan.yieldPrefetchedPages(ctx, yield)
		} else {
			scan.yieldPages(ctx, yield)
		}
	}
}

func (c *Client) readRange(ctx context.Context, keys protocol.KeyRange, options options) (OpResult, uint64, error) {
	read := Op{protocol.Operation{Kind: protocol.OperationRange, KeyRange: keys, Range: &options.rangeOptions}}
	result, err := c.executeTxn(ctx, Txn{Then: []Op{read}}, options)
	if err != nil {
		return OpResult{}, 0, err
	}
	return result.Results[0], cmp.Or(options.rangeOptions.AtIndex, result.LogIndex), nil
}

// Put sets key to value, and returns the log index of the write, which is the key's new ModIndex.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...PutOption) (logIndex uint64, err error) {
	collected := collectOptions(options)
	if collected.ttl != nil {
		if err := c.chooseTTLLease(key, &collected); err != nil {
			return 0, err
		}
	}
	put := OpPut(key, value).WithLease(collected.lease)
	put.operation.KeepLease = collected.keepsLease
	_, logIndex, err = c.write(ctx, put, collected)
	return logIndex, err
}

// CompareAndSwap is a [Client.Put] that fails with [ErrCompareFailed] unless the
// key's ModIndex is expectedModIndex. With 0 the key must not exist.
func (c *Client) CompareAndSwap(ctx context.Context, key string, expectedModIndex uint64, value []byte, options ...PutOption) (logIndex uint64, err error) {
	return c.Put(ctx, key, value, append([]PutOption{If(ModIndex(key).Equal(expectedModIndex))}, options...)...)
}

// Delete deletes key. A missing key is not an error: Count is 0.
func (c *Client) Delete(ctx context.Context, key string, options ...WriteOption) (DeleteResult, error) {
	return c.DeleteRange(ctx, Key(key), options...)
}

// DeleteRange deletes keys atomically.
func (c *Client) DeleteRange(ctx context.Context, keys Range, options ...WriteOption) (DeleteResult, error) {
	count, logIndex, err := c.write(ctx, OpDeleteRange(keys), collectOptions(options))
	return DeleteResult{count, logIndex}, err
}

// Append adds an event to the log and returns its log index. The event changes no
// key; [Client.FollowLog] delivers it. Grants and prefixes treat topic as a key.
func (c *Client) Append(ctx context.Context, topic string, value []byte, options ...WriteOption) (logIndex uint64, err error) {
	_, logIndex, err = c.write(ctx, OpAppend(topic, value), collectOptions(options))
	return logIndex, err
}

func (c *Client) write(ctx context.Context, op Op, options options) (count, logIndex uint64, err error) {
	result, err := c.executeTxn(ctx, Txn{If: options.compares, Then: []Op{op}}, options)
	if err != nil {
		return 0, 0, err
	}
	if !result.Succeeded {
		return 0, result.LogIndex, errCompareFailed
	}
	return result.Results[0].Count, result.LogIndex, nil
}
