package kv

import (
	"bytes"
	"cmp"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/record"
)

// Cluster version 1 counts leases and sessions only in total. After the upgrade, a migration adds them to the counts
// of their owners, in steps and in key order. A tag is in one of three states:
//
//   - Not started: it has keys, but no owner has a count, and there is no cursor.
//   - Running: the cursor exists, and exactly the keys below it are counted.
//   - Complete: anything else. That includes a tag with no keys, so a new cluster never migrates.

const maxKeysPerMigrationStep = 256

// findUncountedStart returns the key from which those with tag have no count for their owner, or nil if all have.
func (q *quotaLedger) findUncountedStart(tag byte) ([]byte, error) {
	if q.isMigrated[tag] {
		return nil, nil
	}
	cursor, isRunning, err := q.overlay.Get([]byte{tagMigration, tag}, systemQuery)
	if isRunning || err != nil {
		return cursor.Value, err
	}
	hasOwner, err := hasSystemPrefix(q.overlay, tagHeld, tag)
	if hasOwner || err != nil {
		return nil, err
	}
	total, err := readCount(q.overlay, tagCount, tag)
	if total == 0 {
		return nil, err
	}
	return []byte{tag}, nil
}

func (q *quotaLedger) isCountedForOwner(key []byte) (bool, error) {
	start, err := q.findUncountedStart(key[0])
	return start == nil || bytes.Compare(key, start) < 0, err
}

// migrateCounts adds one step of each unfinished migration to the current batch. After an error, roll back.
func (q *quotaLedger) migrateCounts() error {
	return cmp.Or(q.migrateTag(tagLease), q.migrateTag(tagSession))
}

func (q *quotaLedger) migrateTag(tag byte) error {
	start, err := q.findUncountedStart(tag)
	if err != nil {
		return err
	}
	if start == nil {
		q.isMigrated[tag] = true
		return nil
	}
	var owners []identity.Key
	var next []byte
	err = q.overlay.Scan(start, []byte{tag + 1}, systemQuery, func(keyValue record.KeyValue) bool {
		if len(owners) == maxKeysPerMigrationStep {
			next = keyValue.Key
			return false
		}
		var owner identity.Key
		copy(owner[:], keyValue.Value) // the first field of both records
		owners = append(owners, owner)
		return true
	})
	if err != nil {
		return err
	}
	for _, owner := range owners {
		if err := q.addToNumber(makeHeldKey(tag, owner), 1); err != nil {
			return err
		}
	}
	if next == nil {
		q.deleteSystem([]byte{tagMigration, tag})
	} else {
		q.putSystem([]byte{tagMigration, tag}, next)
	}
	return nil
}
