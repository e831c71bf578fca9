package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/record"
)

var tokenKey = identity.Key{40}

func makeTokenCreation() *protocol.Request {
	policy := enrolment.Policy{Role: membership.RoleClient, UseCount: 2, Lifetime: time.Hour}
	token := enrolment.Record{Key: tokenKey, Policy: policy}
	return &protocol.Request{Kind: protocol.KindCreateToken, Name: string(token.Append(nil))}
}

func TestTokensNeedClusterVersion3(t *testing.T) {
	newFixtureAtVersion(t, version.V2).requireRefusal(protocol.CodeUnsupported, makeTokenCreation())
}

func TestEnrolmentIsRefusedIfItsPlanIsOutdated(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTokenCreation())
	f.commit()
	current := f.replica.Members().Version()
	makeJoin := func(membersVersion uint64, useCount int) *protocol.Request {
		terms := &protocol.EnrolmentTerms{MembersVersion: membersVersion}
		for range useCount {
			terms.TokenUses = append(terms.TokenUses, tokenKey)
		}
		added := membership.Member{Name: "device", Key: identity.Key{41}, Role: membership.RoleClient}
		return makeMemberChange(protocol.MemberChange{Add: []membership.Member{added}, Enrolment: terms})
	}
	f.requireRefusal(protocol.CodeOverloaded, makeJoin(current-1, 1))
	f.requireRefusal(protocol.CodeOverloaded, makeJoin(current, 3))
	f.mustEvaluate(&protocol.Request{Kind: protocol.KindRevokeToken, Name: enrolment.FormatID(tokenKey)})
	f.requireRefusal(protocol.CodeOverloaded, makeJoin(current, 1))
}

func TestRestoreAndSuccessionDeleteTokens(t *testing.T) {
	f := newFixture(t)
	f.mustEvaluate(makeTokenCreation())
	f.commit()
	state := f.replica.Store
	restored, err := ListRestoreChanges(state, state.Members(), 1000)
	require.NoError(t, err)
	succeeded, err := ListSuccessionChanges(state, state.Members(), 1000, 0)
	require.NoError(t, err)
	deletion := record.Change{Kind: record.KindSystemDelete, KeyValue: record.KeyValue{Key: makeTokenKey(tokenKey)}}
	require.Contains(t, restored, deletion)
	require.Contains(t, succeeded, deletion)
}
