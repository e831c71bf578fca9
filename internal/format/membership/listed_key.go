package membership

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
)

// SelectListedKey returns the key under which l has the process whose key is current. That is the newest of
// formerKeys in l, if l is older than a rotation, and otherwise current. It is only for a process's own keys:
// a former key authenticates nothing.
func (l *List) SelectListedKey(current identity.Key, formerKeys []identity.Key) identity.Key {
	if len(formerKeys) == 0 || l.FindByKey(current) != nil {
		return current
	}
	for _, former := range slices.Backward(formerKeys) {
		if l.FindByKey(former) != nil {
			return former
		}
	}
	return current
}
