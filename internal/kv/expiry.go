package kv

import (
	"fmt"
	"time"

	"github.com/delvane/peerlog/internal/record"
)

// maxExpiriesPerCall keeps a mass expiry from delaying writes.
const maxExpiriesPerCall = 512

// Expire adds the expiry of leases, sessions and named requests whose deadline is
// below limit to the current batch. It reports whether more of them are due.
func (e *Evaluator) Expire(limit time.Duration) (hasMore bool, err error) {
	var due [][]byte
	err = e.overlay.Scan([]byte{tagExpiry}, makeSystemKey(tagExpiry, uint64(limit), nil), systemKeysQuery, func(keyValue record.KeyValue) bool {
		due = append(due, keyValue.Key)
		return len(due) < maxExpiriesPerCall
	})
	if err != nil {
		return false, err
	}
	for _, expiryKey := range due {
		if e.IsBatchFull() {
			return true, nil
		}
		start := e.createSavepoint()
		if err := e.expireKey(expiryKey[taggedKeyBytes:], time.Duration(getKeyNumber(expiryKey))); err != nil {
			e.rollBack(start)
			return false, err
		}
	}
	return len(due) == maxExpiriesPerCall, nil
}

func (e *Evaluator) expireKey(key []byte, deadline time.Duration) error {
	switch key[0] {
	case tagLease:
		return e.revokeLease(int64(getKeyNumber(key)), nil)
	case tagSession:
		return e.closeSession(getKeyNumber(key), nil)
	case tagNamed:
		return e.expireNamed(key, deadline)
	default:
		return fmt.Errorf("expiry queue names the unknown system key %q", key)
	}
}

// HasLeases reports whether any lease exists.
func (e *Evaluator) HasLeases() (bool, error) {
	count, err := readSystemNumber(e.overlay, tagCount, tagLease)
	return count > 0, err
}
