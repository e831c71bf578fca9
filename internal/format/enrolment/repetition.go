package enrolment

import (
	"crypto/rand"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// A repetition is a Request for the rotations that a recovery has undone. The device no longer has the private key that
// the member list names, so its rotation proof takes the place of the authority's signature. It starts with a zero
// authority, and version 3 refuses it as malformed.
//
//	zeros (32) | current key (32) | rotation proof | nonce (16) | voter keys | signature (64) of the current key

// ReasonUnlisted refuses a repetition whose device is no member, and has no rotation to repeat.
const ReasonUnlisted = "the key is not a member, and no recovery has undone its rotation"

// NewRepetition returns a signed request that current replace whichever of its former keys is a member.
func NewRepetition(current identity.PrivateKey, voters voterchain.Keys) *Request {
	publicKey := current.Public()
	request := &Request{NewKeys: []identity.Key{publicKey}, Voters: voters}
	var nonce [16]byte
	rand.Read(nonce[:])
	body := wire.AppendBytes(slices.Concat(request.Authority[:], publicKey[:]), []byte(current.GetRotationProof()))
	body = voters.Append(append(body, nonce[:]...))
	request.encoded = slices.Concat(body, current.Sign(slices.Concat([]byte(requestContext), body)))
	return request
}

// readRepetition continues OpenRequest after the zero authority.
func (r *Request) readRepetition(decoder *wire.Decoder) error {
	r.NewKeys = make([]identity.Key, 1)
	decoder.ReadFixed(r.NewKeys[0][:])
	proof := identity.RotationProof(decoder.ReadString())
	err := r.readSignedTail(decoder, r.NewKeys)
	if err == nil {
		r.formerKeys, err = proof.Verify(r.NewKeys[0])
	}
	return err
}

// IsRepetition reports whether r is the result of NewRepetition.
func (r *Request) IsRepetition() bool { return r.Authority.IsZero() }

// FindReplacedMember returns the member whose key the rotation r would replace, or nil.
func (r *Request) FindReplacedMember(findByKey func(identity.Key) *membership.Member) *membership.Member {
	if !r.IsRepetition() {
		return findByKey(r.Authority)
	}
	for _, former := range r.formerKeys {
		if member := findByKey(former); member != nil {
			return member
		}
	}
	return nil
}
