package protocol

import "github.com/delvane/peerlog/internal/base/identity"

// The requests about enrolment tokens, of version 3. Package enrolment has the encodings.
const (
	KindCreateToken RequestKind = iota + 30 // Name (a Record with only its key and policy) -> Status (the whole Record)
	KindRevokeToken                         // Name (the token's ID)
	KindListTokens                          // Read -> Status (the Records)
)

// EnrolmentTerms marks a MemberChange that the leader has derived from the requests of devices.
type EnrolmentTerms struct {
	// MembersVersion is the only version of the member list that the change applies to.
	MembersVersion uint64
	// TokenUses has the key of the token of each join.
	TokenUses []identity.Key
}
