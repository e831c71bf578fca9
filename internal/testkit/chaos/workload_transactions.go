package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	checkAtomic = "atomic"
	// groupPrefix holds groupKeyCount keys. Each transaction puts some, with the bit mask of those as their value, and deletes the others.
	groupPrefix   = "group/"
	groupKeyCount = 16
)

func grantGroupPrefix(member *membership.Member, _ *node.Config) {
	if member.Role == membership.RoleLeaf {
		member.Read = append(member.Read, groupPrefix)
	}
}

func getGroupKey(bit int) string { return fmt.Sprintf("%s%02d", groupPrefix, bit) }

func newGroupTxn(mask int) (txn client.Txn) {
	for bit := range groupKeyCount {
		operation := client.OpDelete(getGroupKey(bit))
		if mask>>bit&1 == 1 {
			operation = client.OpPut(getGroupKey(bit), fmt.Append(nil, mask))
		}
		txn.Then = append(txn.Then, operation)
	}
	return txn
}

// isWholeGroup reports whether keyValues is exactly what one transaction left.
func isWholeGroup(keyValues []client.KeyValue) bool {
	mask := 0
	for _, keyValue := range keyValues {
		var bit int
		if _, err := fmt.Sscanf(keyValue.Key, groupPrefix+"%d", &bit); err != nil || keyValue.ModIndex != keyValues[0].ModIndex {
			return false
		}
		mask |= 1 << bit
	}
	return mask != 0 && string(keyValues[0].Value) == fmt.Sprint(mask)
}

// startTransactions changes a group of keys atomically and reads the whole group from
// any replica. Each read is repeated at its log index, later and on another replica.
// It needs a cluster that was configured with grantGroupPrefix.
func (w *workloads) startTransactions(interval time.Duration) {
	w.requireCounts("range_reads")
	w.addCount("past_index_reads", 0)
	first, err := w.Admin.Txn(w.Context, newGroupTxn(1))
	w.Must(err)
	w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
		_, _ = w.Admin.Txn(ctx, newGroupTxn(1+random.IntN(1<<groupKeyCount-1)))
	})
	for range 4 {
		var previous transactionResult
		w.startWorker(interval, func(ctx context.Context, random *rand.Rand) {
			ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
			defer cancel()
			n := drawItem(random, w.replicas)
			if previous.logIndex != 0 {
				page, err := w.native[n].client.List(ctx, client.Prefix(groupPrefix), client.Local(), client.MinIndex(previous.logIndex), client.AtIndex(previous.logIndex))
				if err == nil && !reflect.DeepEqual(page.KeyValues, previous.keyValues) {
					w.Failf(checkAtomic, "%s has %v at the past log index %d, where an earlier read found %v", n.Name, page.KeyValues, previous.logIndex, previous.keyValues)
				} else if err == nil {
					w.addCount("past_index_reads", 1)
				}
			}
			f := drawItem(random, []frontEnd{w.native[n], w.etcd[n]})
			read, err := f.execute(ctx, transaction{key: groupPrefix, isPrefix: true, isLocal: random.IntN(2) == 0})
			if err != nil || read.logIndex < first.LogIndex {
				return
			}
			if previous = read; !isWholeGroup(read.keyValues) {
				w.Failf(checkAtomic, "the %v found part of a transaction at log index %d: %v", f, read.logIndex, read.keyValues)
			}
			w.addFrontEndCount(f, "range_reads", 1)
		})
	}
}

// StartDeletes keeps adding a key and deleting an older one for good. The keys sort
// first, so a snapshot scans them early and needs its log tail to drop them. The state hashes cover them.
func (r *Run) StartDeletes() {
	const liveKeyCount = 64
	getKey := func(number int) string { return fmt.Sprint("assignment/", number) }
	r.Go(func(ctx context.Context) {
		for number := liveKeyCount; sleepUntilDone(ctx, pollInterval); number++ {
			txn := client.Txn{Then: []client.Op{client.OpPut(getKey(number), nil), client.OpDelete(getKey(number - liveKeyCount))}}
			r.Admin.TxnAsync(ctx, txn, func(client.TxnResult, error) {})
		}
	})
}
