// Package voterchain proves a change of the voters to a process that missed it.
//
// A voter signs a new voter list after applying it. The signatures of half of the previous
// voters, rounded up, complete the list's link. Every majority of a new list holds that many, so
// a cluster that can commit can also complete its link. A process that knows an older list
// follows the links to the newest one, whoever delivers them.
//
// A link only admits keys. Quorums always use the applied member list.
//
// The package has no I/O, clock or randomness, and its values are immutable.
package voterchain

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
)

// Keys is a set of keys in ascending order.
type Keys []identity.Key

// Contains reports whether key is one of k.
func (k Keys) Contains(key identity.Key) bool { return slices.Contains(k, key) }

// Equal reports whether both hold the same voters.
func (k Keys) Equal(other Keys) bool { return slices.Equal(k, other) }

// VoterList is the voters of one version of the member list, without learners. It is zero if none is known.
type VoterList struct {
	Version uint64
	Keys    Keys
}

// NewVoterList returns the voters of members, which must not be nil.
func NewVoterList(members *membership.List) VoterList {
	return VoterList{Version: members.Version(), Keys: ListKeys(members.FilterByRole(membership.RoleVoter))}
}

// ListKeys returns the keys of members, without learners.
func ListKeys(members []*membership.Member) (keys Keys) {
	for _, member := range members {
		if !member.Learner {
			keys = append(keys, member.Key)
		}
	}
	slices.SortFunc(keys, identity.Key.Compare)
	return keys
}

// HasDisjointMajority reports whether a majority of k and one of other can have no key in common.
func (k Keys) HasDisjointMajority(other Keys) bool {
	sharedCount := 0
	for _, key := range k {
		if other.Contains(key) {
			sharedCount++
		}
	}
	countSharedInMajority := func(keys Keys) int { return max(len(keys)/2+1-(len(keys)-sharedCount), 0) }
	return countSharedInMajority(k)+countSharedInMajority(other) <= sharedCount
}

// Link states that version Version of the member list replaced the voters Previous by Next.
type Link struct {
	Version        uint64
	Previous, Next Keys
	// signatures is parallel to Previous, and nil where a voter has not signed.
	signatures [][]byte
}

// NewLink returns a link with no signature.
func NewLink(previous Keys, next VoterList) Link {
	return Link{Version: next.Version, Previous: previous, Next: next.Keys, signatures: make([][]byte, len(previous))}
}

// IsSameChange reports whether the links differ at most in their signatures.
func (l Link) IsSameChange(other Link) bool {
	return l.Version == other.Version && l.Previous.Equal(other.Previous) && l.Next.Equal(other.Next)
}

// countSigners returns how many of keys have signed.
func (l Link) countSigners(keys Keys) (count int) {
	for index, signature := range l.signatures {
		if signature != nil && keys.Contains(l.Previous[index]) {
			count++
		}
	}
	return count
}

// IsComplete reports whether half of the previous voters, rounded up, have signed.
func (l Link) IsComplete() bool { return l.isSignedByHalf(l.Previous) }

// isSignedByHalf does not count a vacant seat. The voter that takes one cannot sign that change, so a majority of
// the list {a, b, new} may hold only one voter of {a, b, vacant}.
func (l Link) isSignedByHalf(keys Keys) bool {
	signerCount, voterCount := l.countSigners(keys), len(slices.DeleteFunc(slices.Clone(keys), membership.IsVacantKey))
	return signerCount > 0 && 2*signerCount >= voterCount
}

// Sign adds the signature of privateKey, if that is a previous voter.
func (l Link) Sign(clusterID identity.ClusterID, privateKey identity.PrivateKey) Link {
	index := slices.Index(l.Previous, privateKey.Public())
	if index >= 0 && l.signatures[index] == nil {
		l.signatures = slices.Clone(l.signatures)
		l.signatures[index] = privateKey.Sign(l.getSignedBytes(clusterID))
	}
	return l
}

func (l Link) getSignedBytes(clusterID identity.ClusterID) []byte {
	return l.appendChange(slices.Concat([]byte("peerlog voter link\x00"), clusterID[:]))
}

// addSignatures verifies and adds those that only other, a link of the same change, has.
func (l Link) addSignatures(clusterID identity.ClusterID, other Link) (Link, error) {
	signedBytes := l.getSignedBytes(clusterID)
	l.signatures = slices.Clone(l.signatures)
	for index, signature := range other.signatures {
		if signature == nil || l.signatures[index] != nil {
			continue
		}
		signer := l.Previous[index]
		if !signer.Verify(signedBytes, signature) {
			return Link{}, fmt.Errorf("%w: the link to member list version %d has an invalid signature of voter %s",
				wire.ErrMalformed, l.Version, signer.ShortString())
		}
		l.signatures[index] = signature
	}
	return l, nil
}

func (l Link) verify(clusterID identity.ClusterID) error {
	unsigned := NewLink(l.Previous, VoterList{Version: l.Version, Keys: l.Next})
	_, err := unsigned.addSignatures(clusterID, l)
	return err
}

// The enclosing format carries the format version.
//
//	link:      change | one signature for each previous voter
//	change:    member list version (varint) | previous keys | next keys
//	keys:      count (varint) | key (32)...
//	signature: 0, or 1 | Ed25519 signature (64) of a context string, the cluster ID and the change
const (
	keyBytes     = len(identity.Key{})
	minLinkBytes = 2*keyBytes + 4
	// MaxLinkBytes bounds the encoding of one link.
	MaxLinkBytes = 12 + membership.MaxVoters*(2*keyBytes+1+ed25519.SignatureSize)
)

// Append appends the encoding of k.
func (k Keys) Append(buffer []byte) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(k)))
	for _, key := range k {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

// ReadKeys reads the output of Keys.Append. A repeated key would let one voter sign twice, and is an error.
func ReadKeys(decoder *wire.Decoder) (keys Keys) {
	for index := range decoder.ReadCount(keyBytes) {
		var key identity.Key
		decoder.ReadFixed(key[:])
		if index > 0 && keys[index-1].Compare(key) >= 0 {
			decoder.Failf("key %d of a list is not above the one before it", index+1)
			return nil
		}
		keys = append(keys, key)
	}
	return keys
}

func (l Link) appendChange(buffer []byte) []byte {
	return l.Next.Append(l.Previous.Append(wire.AppendUint(buffer, l.Version)))
}

// Append appends the encoding of l.
func (l Link) Append(buffer []byte) []byte {
	buffer = l.appendChange(buffer)
	for _, signature := range l.signatures {
		buffer = append(wire.AppendBool(buffer, signature != nil), signature...)
	}
	return buffer
}

// ReadLink reads the output of Link.Append, and verifies no signature.
func ReadLink(decoder *wire.Decoder) Link {
	link := Link{Version: decoder.ReadUint(), Previous: ReadKeys(decoder), Next: ReadKeys(decoder)}
	if link.Version == 0 {
		decoder.Failf("link has member list version 0")
	}
	for _, keys := range []Keys{link.Previous, link.Next} {
		if len(keys) == 0 || len(keys) > membership.MaxVoters {
			decoder.Failf("link has a list of %d voters, expected 1 to %d", len(keys), membership.MaxVoters)
			return Link{}
		}
	}
	link.signatures = make([][]byte, len(link.Previous))
	for index := range link.signatures {
		if decoder.ReadBool() {
			link.signatures[index] = slices.Clone(decoder.ReadRaw(ed25519.SignatureSize))
		}
	}
	return link
}

// AppendLinks appends a count and each link.
func AppendLinks(buffer []byte, links []Link) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(links)))
	for _, link := range links {
		buffer = link.Append(buffer)
	}
	return buffer
}

// ReadLinks reads the output of AppendLinks, which must be in ascending order of version.
func ReadLinks(decoder *wire.Decoder) (links []Link) {
	count := decoder.ReadCount(minLinkBytes)
	if count > MaxSharedLinks {
		decoder.Failf("%d links exceed the limit of %d", count, MaxSharedLinks)
		return nil
	}
	for index := range count {
		links = append(links, ReadLink(decoder))
		if index > 0 && links[index].Version <= links[index-1].Version {
			decoder.Failf("link %d is not newer than the one before it", index+1)
		}
	}
	return links
}
