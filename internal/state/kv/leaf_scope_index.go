package kv

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// leafScopeIndex has the 'L' keys: each leaf with the write prefixes under which its callers have used names below
// cluster version 3. It saves a lookup in the scope of every leaf. The records outlast the leaf's grants and
// membership, as its outcomes do.
type leafScopeIndex struct {
	scopesByPrefix map[string][]identity.Key
	prefixLengths  []int
	scopes         []identity.Key
}

func (x *leafScopeIndex) addRecord(systemKey []byte) {
	scope := identity.Key(systemKey[1:])
	prefix := string(systemKey[1+len(scope):])
	x.scopesByPrefix[prefix] = append(x.scopesByPrefix[prefix], scope)
	if !slices.Contains(x.scopes, scope) {
		x.scopes = append(x.scopes, scope)
	}
	if !slices.Contains(x.prefixLengths, len(prefix)) {
		x.prefixLengths = append(x.prefixLengths, len(prefix))
	}
}

// listScopes returns the leaves that may have the outcome of request. A revocation names no key.
func (x *leafScopeIndex) listScopes(request *protocol.Request) (scopes []identity.Key) {
	if request.Kind == protocol.KindRevokeLease {
		return x.scopes
	}
	key := findFirstWrittenKey(request.Txn)
	for _, length := range x.prefixLengths {
		if length <= len(key) {
			scopes = append(scopes, x.scopesByPrefix[string(key[:length])]...)
		}
	}
	return scopes
}

func readLeafScopeIndex(source view) (*leafScopeIndex, error) {
	index := &leafScopeIndex{scopesByPrefix: map[string][]identity.Key{}}
	err := scanSystemPrefix(source, []byte{tagLeafScope}, systemKeysQuery, func(stored record.KeyValue) bool {
		index.addRecord(stored.Key)
		return true
	})
	if err != nil {
		return nil, err
	}
	return index, nil
}

// findFirstWrittenKey returns nil if neither branch of txn writes.
func findFirstWrittenKey(txn *protocol.Txn) (key []byte) {
	_ = VisitRanges(txn, func(protocol.KeyRange) error { return nil }, func(written protocol.KeyRange) error {
		if key == nil {
			key = written.Key
		}
		return nil
	})
	return key
}
