package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

// reloadDelay spaces the attempts of a [Mirror] to list its keys again.
const reloadDelay = 250 * time.Millisecond

// Mirror is a copy of some keys in memory, which the client keeps current through reconnections and compactions.
// It always holds their state at one log index, and that index never decreases. While no node is reachable it keeps
// its last state. It is safe for concurrent use, and callers must not modify the values that it returns.
type Mirror struct {
	client  *Client
	keys    Range
	options []ReadOption
	cancel  context.CancelFunc

	mutex     sync.RWMutex // guards the fields below
	keyValues map[string]KeyValue
	logIndex  uint64
	changed   chan struct{}
	err       error
}

// NewMirror lists keys, and then follows their changes until [Mirror.Close]. ctx bounds the first listing only.
// With [AllowOlder], a client of a leaf can start a mirror offline.
func (c *Client) NewMirror(ctx context.Context, keys Range, options ...ConsistencyOption) (*Mirror, error) {
	m := &Mirror{client: c, keys: keys, changed: make(chan struct{})}
	for _, option := range options {
		m.options = append(m.options, option)
	}
	if err := m.load(ctx); err != nil {
		return nil, err
	}
	followCtx, cancel := context.WithCancel(c.ctx)
	m.cancel = cancel
	context.AfterFunc(followCtx, func() { m.stop(ErrClosed) })
	c.startGoroutine(func() {
		defer cancel()
		m.stop(m.follow(followCtx))
	})
	return m, nil
}

// Get returns key. The error is [ErrKeyNotFound] if it does not exist, or the reason that the mirror has stopped.
func (m *Mirror) Get(key string) (GetResult, error) {
	if !m.keys.keyRange.Contains([]byte(key)) {
		return GetResult{}, fmt.Errorf("%w: the mirror holds %s, not %q", ErrInvalidArgument, m.keys.keyRange, key)
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	keyValue, exists := m.keyValues[key]
	switch {
	case m.err != nil:
		return GetResult{}, m.err
	case !exists:
		return GetResult{LogIndex: m.logIndex}, ErrKeyNotFound
	default:
		return GetResult{KeyValue: keyValue, LogIndex: m.logIndex}, nil
	}
}

// List returns every key in order. The error is the reason that the mirror has stopped, such as a lost grant.
func (m *Mirror) List() (Page, error) {
	m.mutex.RLock()
	page, err := Page{KeyValues: slices.Collect(maps.Values(m.keyValues)), LogIndex: m.logIndex}, m.err
	m.mutex.RUnlock()
	if err != nil {
		return Page{}, err
	}
	slices.SortFunc(page.KeyValues, func(a, b KeyValue) int { return strings.Compare(a.Key, b.Key) })
	return page, nil
}

// WaitForIndex waits until the mirror reflects logIndex, which it learns from a change of its keys. Pass the index of
// a write to one of them to read that write, or the LogIndex of a result plus 1 to wait for the next change. A write
// that changed none of them, such as a delete of an absent key, also makes it wait for the next change.
func (m *Mirror) WaitForIndex(ctx context.Context, logIndex uint64) error {
	for {
		m.mutex.RLock()
		isReached, changed, err := m.logIndex >= logIndex, m.changed, m.err
		m.mutex.RUnlock()
		if isReached || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// getChangeSignal returns a channel that the next change closes.
func (m *Mirror) getChangeSignal() <-chan struct{} {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.changed
}

// Close stops the mirror. Its methods then fail with [ErrClosed].
func (m *Mirror) Close() {
	m.cancel()
	m.stop(ErrClosed)
}

// follow returns the error that a new listing cannot resolve.
func (m *Mirror) follow(ctx context.Context) error {
	err := m.applyChanges(ctx)
	for ctx.Err() == nil && needsReload(err) {
		if err = m.load(ctx); err == nil {
			err = m.applyChanges(ctx)
		}
		_ = syncutil.Sleep(ctx, reloadDelay) // the loop condition checks ctx
	}
	if ctx.Err() != nil {
		return ErrClosed
	}
	return err
}

func needsReload(err error) bool {
	return isTemporary(err) || matchesAny(err, ErrCompacted, ErrTooLarge, ErrBehind)
}

// Only one goroutine at a time runs load or applyChanges, so they read logIndex without the mutex.
func (m *Mirror) load(ctx context.Context) error {
	options := m.options
	if m.logIndex != 0 { // with AllowOlder, any node may answer
		options = append(slices.Clip(options), MinIndex(m.logIndex))
	}
	page, err := m.client.List(ctx, m.keys, options...)
	if err != nil {
		return err
	}
	keyValues := make(map[string]KeyValue, len(page.KeyValues))
	for _, keyValue := range page.KeyValues {
		keyValues[keyValue.Key] = keyValue
	}
	m.update(func() { m.keyValues, m.logIndex = keyValues, page.LogIndex })
	return nil
}

func (m *Mirror) applyChanges(ctx context.Context) error {
	for batch, err := range m.client.WatchBatches(ctx, m.keys, FromIndex(m.logIndex+1)) {
		if err != nil {
			return err
		}
		m.update(func() {
			for _, event := range batch.Events {
				if event.Type == EventDelete {
					delete(m.keyValues, event.Key)
				} else {
					m.keyValues[event.Key] = event.KeyValue
				}
			}
			m.logIndex = max(m.logIndex, batch.LogIndex)
		})
	}
	return ErrClosed // a watch with no end stops only with an error
}

func (m *Mirror) stop(cause error) {
	m.update(func() { m.err = cmp.Or(m.err, cause) })
}

func (m *Mirror) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	close(m.changed)
	m.changed = make(chan struct{})
}
