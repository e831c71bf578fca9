package kv

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
)

const manyOwnerCount = 1000

func (f *fixture) openSessions(owner identity.Key, sessionCount int) {
	for range sessionCount {
		request := &protocol.Request{Kind: protocol.KindOpenSession}
		_, err := f.evaluator.Evaluate(&Write{Request: request, Access: *f.getAccess(owner)})
		require.NoError(f.t, err)
	}
}

func newFixtureWithManyOwners(t *testing.T) *fixture {
	f := newFixture(t)
	owners := make([]membership.Member, manyOwnerCount)
	for index := range owners {
		key := identity.Key{0xff, byte(index), byte(index >> 8)}
		owners[index] = membership.Member{
			Name: fmt.Sprint("owner-", index), Key: key, Role: membership.RoleClient, Write: []string{"inbox/"},
		}
	}
	f.mustEvaluate(makeMemberChange(protocol.MemberChange{Add: owners}))
	f.commit()
	for _, owner := range owners {
		f.openSessions(owner.Key, 1)
	}
	f.commit()
	return f
}

func TestMembersFarFromTheirSharesNeedNoListOfOwners(t *testing.T) {
	f := newFixtureWithManyOwners(t)
	require.Nil(t, f.evaluator.quotas.holdings[tagSession])
}

func TestChangedTotalDoesNotCauseAReadOfManyOwnersEachSecond(t *testing.T) {
	require.Equal(t, 30*time.Second, sessionQuota.getHoldingsLifetime(30_000, maxSessions/2))
}

func TestReportOfManyOwnersIsReusedUntilTheTotalChangesMuch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithManyOwners(t)
		reporter := &usageReporter{state: f.replica.Store, keys: &firstKeysCache{state: f.replica.Store}, limit: sessionQuota}
		openAndReport := func(sessionCount int) share.Usage {
			f.openSessions(truckKey, sessionCount)
			f.commit()
			time.Sleep(2 * minHoldingsLifetime)
			return reporter.getUsage()
		}
		require.EqualValues(t, 2, openAndReport(2).LargestHeld)

		usage := openAndReport(1)
		require.EqualValues(t, manyOwnerCount+3, usage.Used)
		require.EqualValues(t, 2, usage.LargestHeld, "the owners were read again")

		const largeChange = maxSessions / capacityPerHoldingsChange
		require.EqualValues(t, 3+largeChange, openAndReport(largeChange).LargestHeld)

		time.Sleep(manyOwnerCount * holdingsLifetimePerOwner)
		require.EqualValues(t, 4+largeChange, openAndReport(1).LargestHeld)

		f.mustEvaluate(withID(protocol.RequestID{Name: "remove"}, makeRemoval("truck")))
		require.EqualValues(t, 1, openAndReport(0).LargestHeld)
	})
}
