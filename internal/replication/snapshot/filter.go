package snapshot

import (
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/storage/store"
)

// GetGrantedFilter returns the part of the state and of the log that member may copy.
func GetGrantedFilter(member *membership.Member) store.Filter {
	return store.Filter{Prefixes: member.GetReadPrefixes(), IncludeSystem: member.Role.IsFullReplica()}
}

// IsSameFilter compares the selected keys, since the store may normalize its prefixes.
func IsSameFilter(a, b store.Filter) bool {
	return a.IncludeSystem == b.IncludeSystem && slices.Equal(a.Prefixes.BuildIndex(), b.Prefixes.BuildIndex())
}

// CheckGrant fails unless members has key with role, and grants it exactly filter.
func CheckGrant(members *membership.List, key identity.Key, role membership.Role, filter store.Filter) error {
	member := members.FindByKey(key)
	if member == nil || member.Role != role || !IsSameFilter(GetGrantedFilter(member), filter) {
		return fmt.Errorf("member list version %d changed the receiver's role or prefixes", members.Version())
	}
	return nil
}
