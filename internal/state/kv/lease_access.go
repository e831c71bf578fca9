package kv

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

func mayWriteEveryKey(member *membership.Member) bool {
	return member.IsAdmin() || slices.Contains(member.GetWritePrefixes(), "")
}

func (a *Access) mayWriteEveryKey() bool { return a.findDenied(mayWriteEveryKey) == nil }

// mayUseLease takes the rotations of an unfinished leaseTransfer.
func (a *Access) mayUseLease(owner identity.Key, rotations keyRotations) bool {
	if owner == endedOwner {
		return false
	}
	owner = rotations.getCurrentKey(owner, a.members)
	if owner == a.Principal.Key || a.mayWriteEveryKey() {
		return true
	}
	// The owner of a loopback etcd caller's lease is the node that it happened to call. The caller may move to any
	// other voter or follower, also after the removal of the first. Those nodes may vouch for any key anyway.
	isLoopback := a.Caller.IsZero()
	if !isLoopback || !a.Sender.Role.IsFullReplica() {
		return false
	}
	ownerMember := a.members.FindByKey(owner)
	return ownerMember == nil || ownerMember.Role.IsFullReplica()
}

func (a *Access) checkLeaseOwner(used *lease, rotations keyRotations) error {
	if used.owner == importedOwner || a.mayUseLease(used.owner, rotations) {
		return nil
	}
	return protocol.Errorf(protocol.CodePermissionDenied, "lease %x belongs to another member", used.id)
}

// checkLeaseKeys verifies that the caller may write every key of a lease, since a renewal keeps those keys and a
// revocation deletes them.
func (a *Access) checkLeaseKeys(source view, used *lease) error {
	if used.attachedBytes == 0 {
		return nil
	}
	var err error
	denied := a.findDenied(func(member *membership.Member) bool {
		if mayWriteEveryKey(member) {
			return true
		}
		var hasOtherKey bool
		hasOtherKey, err = hasKeyOutside(source, used.id, member.GetWritePrefixes())
		return err == nil && !hasOtherKey
	})
	if denied == nil || err != nil {
		return err
	}
	// The caller may not be allowed to read the key, so the error does not name it.
	return protocol.Errorf(protocol.CodePermissionDenied, "lease %x has a key that %s %q may not write; "+
		"its write prefixes are %q", used.id, denied.Role, denied.Name, denied.GetWritePrefixes())
}

// hasKeyOutside reports whether a key of the lease id has none of prefixes. It skips each prefix in one step, so
// its cost does not depend on the number of keys.
func hasKeyOutside(source view, id int64, prefixes membership.Prefixes) (bool, error) {
	start := makeAttachmentKey(id, nil)
	end := membership.GetPrefixEnd(start)
	for {
		var key []byte
		err := source.Scan(start, end, systemKeysQuery, func(attachment record.KeyValue) bool {
			key = attachment.Key[taggedKeyBytes:]
			return false
		})
		if key == nil || err != nil {
			return false, err
		}
		index := slices.IndexFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
		if index < 0 {
			return true, nil
		}
		prefixEnd := membership.GetPrefixEnd([]byte(prefixes[index]))
		if prefixEnd == nil {
			return false, nil
		}
		start = makeAttachmentKey(id, prefixEnd)
	}
}
