package kv

import (
	"errors"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/invariants"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

// maxTokenCount bounds the scan of each creation and revocation.
const maxTokenCount = 1000

func makeTokenKey(token identity.Key) []byte { return append([]byte{tagToken}, token[:]...) }

// FindToken returns the record of the token with key, or nil. The token need not be valid.
func FindToken(state State, key identity.Key) (*enrolment.Record, error) {
	return findToken(state, key)
}

func findToken(source view, key identity.Key) (token *enrolment.Record, err error) {
	_, err = readSystemValue(source, makeTokenKey(key), func(decoder *wire.Decoder) {
		token = new(enrolment.ReadRecord(decoder))
	})
	return token, err
}

func readTokens(source view) (tokens []enrolment.Record, err error) {
	scanErr := scanSystemPrefix(source, []byte{tagToken}, systemQuery, func(stored record.KeyValue) bool {
		err = decodeSystemValue(stored, func(decoder *wire.Decoder) {
			tokens = append(tokens, enrolment.ReadRecord(decoder))
		})
		return err == nil
	})
	return tokens, errors.Join(scanErr, err)
}

// ListTokens returns the tokens that are valid at now.
func ListTokens(state State, now time.Time) ([]enrolment.Record, error) {
	tokens, err := readTokens(state)
	members := state.Members()
	isInvalid := func(token enrolment.Record) bool { return token.CheckValid(members, now) != nil }
	return slices.DeleteFunc(tokens, isInvalid), err
}

// tokenTable changes the 'i' keys. After an error of a method, roll back.
type tokenTable struct{ evaluator *Evaluator }

// createToken executes KindCreateToken, and returns the encoded record.
func (t tokenTable) createToken(request *protocol.Request, creator string) ([]byte, error) {
	e := t.evaluator
	token, err := wire.Decode([]byte(request.Name), enrolment.ReadRecord)
	if err == nil {
		err = token.Policy.Validate()
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "%v", err)
	}
	if e.ClusterVersion() < version.V3 {
		return nil, protocol.Errorf(protocol.CodeUnsupported,
			"the cluster is at version %d, and tokens need version %d; upgrade every voter", e.ClusterVersion(), version.V3)
	}
	remaining, err := t.deleteInvalidTokens(e.members)
	switch {
	case err != nil:
		return nil, err
	case len(remaining) >= maxTokenCount:
		return nil, protocol.Errorf(protocol.CodeQuotaExceeded,
			"the cluster holds its limit of %d tokens; revoke some, or give one token several uses", maxTokenCount)
	case slices.ContainsFunc(remaining, func(other enrolment.Record) bool { return other.Key == token.Key }):
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "token %s exists", enrolment.FormatID(token.Key))
	}
	token.Creator, token.MembersVersion = creator, e.members.Version()
	token.ExpiryTime, token.UsedCount = e.getWallTime().Add(token.Policy.Lifetime), 0
	encoded := token.Append(nil)
	e.putSystem(makeTokenKey(token.Key), encoded)
	return encoded, nil
}

// revokeToken executes KindRevokeToken.
func (t tokenTable) revokeToken(id string) error {
	deletedCount := 0
	_, err := t.deleteTokens(func(token *enrolment.Record) bool {
		isMatch := enrolment.FormatID(token.Key) == id
		if isMatch {
			deletedCount++
		}
		return isMatch
	})
	if err == nil && deletedCount == 0 {
		return protocol.Errorf(protocol.CodeInvalidArgument, "no token has the ID %.32q", id)
	}
	return err
}

// deleteInvalidTokens also follows each member change by an admin, which has replaced the list previous. So a void
// token stays void if its creator's name returns, and replacing a stolen key ends the tokens that the thief has made.
func (t tokenTable) deleteInvalidTokens(previous *membership.List) (remaining []enrolment.Record, err error) {
	members, now := t.evaluator.members, t.evaluator.getWallTime()
	return t.deleteTokens(func(token *enrolment.Record) bool {
		before := previous.FindByName(token.Creator)
		return token.CheckValid(members, now) != nil || before == nil || before.Key != members.FindByName(token.Creator).Key
	})
}

func (t tokenTable) deleteTokens(isDeleted func(*enrolment.Record) bool) (remaining []enrolment.Record, err error) {
	tokens, err := readTokens(t.evaluator.overlay)
	if err != nil {
		return nil, err
	}
	for _, token := range tokens {
		if isDeleted(&token) {
			t.evaluator.deleteSystem(makeTokenKey(token.Key))
		} else {
			remaining = append(remaining, token)
		}
	}
	return remaining, nil
}

// ErrEnrolmentOutdated refuses a change whose protocol.EnrolmentTerms no longer hold. Derive it again.
var ErrEnrolmentOutdated = protocol.Errorf(protocol.CodeOverloaded, "the member list or a token has changed")

// applyTerms checks terms, which may be nil, and counts their uses. The last use deletes a token.
func (t tokenTable) applyTerms(terms *protocol.EnrolmentTerms) error {
	e := t.evaluator
	if terms == nil {
		return nil
	}
	if terms.MembersVersion != e.members.Version() {
		return ErrEnrolmentOutdated
	}
	for _, key := range terms.TokenUses {
		token, err := findToken(e.overlay, key)
		if err != nil {
			return err
		}
		if token == nil || token.CheckValid(e.members, e.getWallTime()) != nil {
			return ErrEnrolmentOutdated
		}
		invariants.Assert(token.UsedCount < token.Policy.UseCount, "a token with no use left is stored")
		if token.UsedCount++; token.UsedCount == token.Policy.UseCount {
			e.deleteSystem(makeTokenKey(key))
		} else {
			e.putSystem(makeTokenKey(key), token.Append(nil))
		}
	}
	return nil
}
