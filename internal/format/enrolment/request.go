package enrolment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

const (
	requestContext = "peerlog enrolment request\x00"
	verdictContext = "peerlog enrolment verdict\x00"
	// maxRequestKeys is the key count of a leaf and its application.
	maxRequestKeys = 2
	// maxRefusalBytes keeps a verdict within one handshake frame.
	maxRefusalBytes = 2 << 10
)

// Request is a join or a key rotation. Either succeeds again for as long as its new keys are members, so a
// device repeats a request whose verdict it has not received.
//
//	authority (32) | name | count | new key (32)... | nonce (16) | voter keys | a signature (64) of each key
type Request struct {
	// Authority is the key of the token, or the key that a rotation replaces. It is zero in a repetition.
	Authority identity.Key
	// Name is empty in a rotation.
	Name    string
	NewKeys []identity.Key
	// Voters are the keys whose verdict the device accepts.
	Voters voterchain.Keys

	// formerKeys, in a decoded repetition, are those that its new key has replaced, newest first.
	formerKeys []identity.Key
	encoded    []byte
}

// NewRequest returns a signed request. Its nonce keeps the verdict on an earlier request from answering it.
func NewRequest(
	authority identity.PrivateKey, name string, newKeys []identity.PrivateKey, voters voterchain.Keys,
) *Request {
	request := &Request{Authority: authority.Public(), Name: name, Voters: voters}
	body := wire.AppendBytes(slices.Clone(request.Authority[:]), name)
	body = wire.AppendUint(body, uint64(len(newKeys)))
	for _, newKey := range newKeys {
		publicKey := newKey.Public()
		request.NewKeys = append(request.NewKeys, publicKey)
		body = append(body, publicKey[:]...)
	}
	var nonce [16]byte
	rand.Read(nonce[:])
	request.encoded = voters.Append(append(body, nonce[:]...))
	message := slices.Concat([]byte(requestContext), request.encoded)
	for _, signer := range slices.Concat([]identity.PrivateKey{authority}, newKeys) {
		request.encoded = append(request.encoded, signer.Sign(message)...)
	}
	return request
}

// OpenRequest decodes the output of Request.Encode, and verifies its signatures.
func OpenRequest(encoded []byte) (*Request, error) {
	request := &Request{encoded: slices.Clone(encoded)}
	decoder := wire.NewDecoder(encoded)
	decoder.ReadFixed(request.Authority[:])
	read := request.readJoinOrRotation
	if request.IsRepetition() {
		read = request.readRepetition
	}
	if err := read(decoder); err != nil {
		return nil, fmt.Errorf("decode enrolment request: %w", err)
	}
	return request, nil
}

// readJoinOrRotation continues OpenRequest after the authority.
func (r *Request) readJoinOrRotation(decoder *wire.Decoder) error {
	r.Name = decoder.ReadString()
	keyCount := decoder.ReadCount(len(identity.Key{}))
	if keyCount == 0 || keyCount > maxRequestKeys || keyCount > 1 && r.IsRotation() {
		return fmt.Errorf("%w: it has %d new keys", wire.ErrMalformed, keyCount)
	}
	r.NewKeys = make([]identity.Key, keyCount)
	for index := range r.NewKeys {
		decoder.ReadFixed(r.NewKeys[index][:])
	}
	return r.readSignedTail(decoder, slices.Concat([]identity.Key{r.Authority}, r.NewKeys))
}

// readSignedTail reads the nonce and the voters, and verifies a signature of each of signers.
func (r *Request) readSignedTail(decoder *wire.Decoder, signers []identity.Key) error {
	decoder.ReadRaw(16)
	r.Voters = voterchain.ReadKeys(decoder)
	message := slices.Concat([]byte(requestContext), r.encoded[:len(r.encoded)-decoder.Len()])
	for _, signer := range signers {
		if signature := decoder.ReadRaw(ed25519.SignatureSize); decoder.Err() == nil && !signer.Verify(message, signature) {
			decoder.Failf("the signature of key %s is invalid", signer.ShortString())
		}
	}
	return decoder.Finish()
}

// Encode returns the signed form of r, which the caller must not modify.
func (r *Request) Encode() []byte { return r.encoded }

// IsRotation reports whether r replaces the key of a member.
func (r *Request) IsRotation() bool { return r.Name == "" }

// IsApplied reports whether r has taken effect in a list, whose member with a key findByKey returns.
func (r *Request) IsApplied(findByKey func(identity.Key) *membership.Member) bool {
	if r.IsRotation() {
		return findByKey(r.NewKeys[0]) != nil && findByKey(r.Authority) == nil
	}
	names := [maxRequestKeys]string{r.Name, r.Name + ApplicationSuffix}
	for index, key := range r.NewKeys {
		if member := findByKey(key); member == nil || member.Name != names[index] {
			return false
		}
	}
	return true
}

// CheckRotatable refuses the roles whose keys the config files of other members name.
func CheckRotatable(role membership.Role) error {
	if role == membership.RoleVoter || role == membership.RoleRelay {
		return Refusef("the key of a %s is a seed of the other members; add a new %[1]s, and remove this one", role)
	}
	return nil
}

// RefusalError is the verdict that a request has changed nothing.
type RefusalError struct{ Reason string }

func (e *RefusalError) Error() string { return e.Reason }

// Refusef returns a RefusalError with a formatted reason.
func Refusef(format string, arguments ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, arguments...)}
}

func (r *Request) getVerdictMessage(reason string) []byte {
	digest := sha256.Sum256(r.encoded)
	return slices.Concat([]byte(verdictContext), digest[:], []byte(reason))
}

// SignVerdict returns the statement of voter that r is committed, or, if reason is not empty, refused.
//
//	voter key (32) | reason | signature (64) that also covers the request
func (r *Request) SignVerdict(voter identity.PrivateKey, reason string) []byte {
	reason = reason[:min(len(reason), maxRefusalBytes)]
	key := voter.Public()
	return append(wire.AppendBytes(key[:], reason), voter.Sign(r.getVerdictMessage(reason))...)
}

// OpenVerdict verifies the output of SignVerdict, and returns its signer and its reason.
func (r *Request) OpenVerdict(encoded []byte) (voter identity.Key, reason string, err error) {
	decoder := wire.NewDecoder(encoded)
	decoder.ReadFixed(voter[:])
	reason = decoder.ReadString()
	signature := decoder.ReadRaw(ed25519.SignatureSize)
	if decoder.Err() == nil && !voter.Verify(r.getVerdictMessage(reason), signature) {
		decoder.Failf("the signature of key %s is invalid", voter.ShortString())
	}
	if err := decoder.Finish(); err != nil {
		return identity.Key{}, "", fmt.Errorf("decode enrolment verdict: %w", err)
	}
	return voter, reason, nil
}
