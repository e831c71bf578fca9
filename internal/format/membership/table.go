package membership

import (
	"hash/maphash"
	"maps"
	"slices"
)

// membersPerShard is the mean size of a shard in a new table. A change of one member copies one shard.
const membersPerShard = 256

var tableSeed = maphash.MakeSeed()

// table maps a key or a name to a member. It is immutable once its list is complete, and shares the shards that
// have not changed with the table that it was forked from. The zero value is empty and takes no put.
type table[K comparable] struct {
	shards []map[K]*Member
	// isShared marks the shards that a write must copy first. It is nil if there are none.
	isShared []bool
}

func newTable[K comparable](memberCount int) table[K] {
	shards := make([]map[K]*Member, 1+memberCount/membersPerShard)
	for index := range shards {
		shards[index] = make(map[K]*Member, memberCount/len(shards))
	}
	return table[K]{shards: shards}
}

func (t table[K]) getShardIndex(key K) int {
	if len(t.shards) == 1 {
		return 0
	}
	return int(maphash.Comparable(tableSeed, key) % uint64(len(t.shards)))
}

func (t table[K]) find(key K) *Member {
	if len(t.shards) == 0 {
		return nil
	}
	return t.shards[t.getShardIndex(key)][key]
}

// hasCapacity reports whether memberCount members leave the shards small enough to copy.
func (t table[K]) hasCapacity(memberCount int) bool {
	return memberCount <= 16*membersPerShard*len(t.shards)
}

// fork returns a table with the same content, whose writes do not affect t.
func (t table[K]) fork() table[K] {
	return table[K]{shards: slices.Clone(t.shards), isShared: slices.Repeat([]bool{true}, len(t.shards))}
}

func (t table[K]) getWritableShard(key K) map[K]*Member {
	index := t.getShardIndex(key)
	if t.isShared != nil && t.isShared[index] {
		t.shards[index], t.isShared[index] = maps.Clone(t.shards[index]), false
	}
	return t.shards[index]
}

func (t table[K]) put(key K, member *Member) { t.getWritableShard(key)[key] = member }

func (t table[K]) remove(key K) { delete(t.getWritableShard(key), key) }
