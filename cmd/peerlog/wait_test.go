package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/server/fleet"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestWaitCoversMemberChanges(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Leaves: 1})
	c.run(0, "put", "map/1", "tile")
	c.run(0, "member", "update", "leaf-1", "--read", "truck/1/", "--read", "map/")
	c.run(0, "wait", "leaf-1")
	c.requireOutput("tile\n", "get", "map/1", "--node", "leaf-1", "--local")

	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	in := &invocation{config: config}
	in.client, err = client.New(config)
	require.NoError(t, err)
	defer in.client.Close()
	err = checkCaughtUp(t.Context(), in, c.cluster.FindByName("leaf-1").Member, 0, 0, 3)
	require.EqualError(t, err, "it has version 2 of the member list, expected 3")
}

func TestWaitNoticesAVoterThatFailsAfterItsCheck(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	first, last := c.cluster.Nodes[0], c.cluster.Nodes[2]
	require.NoError(t, last.Stop())
	c.run(0, "wait", first.Name)
	wait, _ := c.start("wait", first.Name, last.Name, "--timeout", "8s")
	time.Sleep(time.Second) // for the check of first; if that comes later, the command fails as well
	first.Kill()
	require.NoError(t, last.Start())
	require.Error(t, wait.Wait())
	require.Equal(t, exitFailure, wait.ProcessState.ExitCode())
}

func TestRecheckOfVotersEndsOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkCount := 0
		require.NoError(t, recheckFullReplicas([]client.Member{{Role: client.RoleVoter}}, func(client.Member) error {
			checkCount++
			time.Sleep(3 * maxOutageDuration)
			return nil
		}))
		require.Equal(t, 2, checkCount)
	})
}

func TestRecheckOfManyFollowersEndsDespiteRetransmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := slices.Repeat([]client.Member{{Role: client.RoleFollower}}, 50)
		checkCount := 0
		require.NoError(t, recheckFullReplicas(members, func(client.Member) error {
			if checkCount++; checkCount > 2*len(members) {
				return context.DeadlineExceeded
			}
			if checkCount%10 == 0 {
				time.Sleep(maxOutageDuration / 4)
			}
			return nil
		}))
	})
}

func TestRecheckNeverAcceptsNodesThatTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnDuration = 3 * time.Second
		members := []client.Member{{Name: "0", Role: client.RoleVoter}, {Name: "1", Role: client.RoleFollower}}
		startTime := time.Now()
		err := recheckFullReplicas(members, func(member client.Member) error {
			for fmt.Sprint(int(time.Since(startTime)/turnDuration)%2) != member.Name {
				time.Sleep(waitPollInterval)
			}
			if time.Since(startTime) > time.Hour {
				return context.DeadlineExceeded
			}
			return nil
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestWaitRechecksFollowersButNotLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []client.Member{{Role: client.RoleFollower}, {Role: client.RoleLeaf}}
		var checkedRoles []client.Role
		require.NoError(t, recheckFullReplicas(members, func(member client.Member) error {
			checkedRoles = append(checkedRoles, member.Role)
			return nil
		}))
		require.Equal(t, []client.Role{client.RoleFollower, client.RoleFollower}, checkedRoles)
	})
}

func TestWaitDoesNotTrustTheLogIndexOfACutOffFollower(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Followers: 1})
	follower := c.cluster.FindByName("follower-1")
	c.run(0, "wait", follower.Name)
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	in := &invocation{config: config}
	in.client, err = client.New(config)
	require.NoError(t, err)
	defer in.client.Close()
	raftIndex := queryRaftIndex(t.Context(), in, []client.Member{c.cluster.Nodes[0].Member})
	require.NoError(t, checkCaughtUp(t.Context(), in, follower.Member, 0, math.MaxUint64, 0))

	c.cluster.Nodes[0].Kill()
	require.Error(t, checkCaughtUp(t.Context(), in, follower.Member, 0, math.MaxUint64, 0))
	require.NoError(t, checkCaughtUp(t.Context(), in, follower.Member, 0, raftIndex, 0), "no read follows that index")
}

func TestRaftIndexOfWaitIncludesTheGrantOfALease(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	config, err := client.LoadConfig(c.configPath)
	require.NoError(t, err)
	in := &invocation{config: config}
	in.client, err = client.New(config)
	require.NoError(t, err)
	defer in.client.Close()
	c.run(0, "wait")
	voters := []client.Member{c.cluster.Nodes[0].Member}
	earlierIndex := queryRaftIndex(t.Context(), in, voters)
	c.run(0, "lease", "grant", "600s")
	require.Greater(t, queryRaftIndex(t.Context(), in, voters), earlierIndex)
}

func TestWaitForReportsLeavesTimeForTheLastCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), reportTimeout/2)
		defer cancel()
		waitForReports(ctx, []client.Member{{Role: client.RoleLeaf}}, func(context.Context) (*fleet.View, error) {
			return &fleet.View{Nodes: []*fleet.Node{{Health: fleet.HealthOffline}}}, nil
		})
		require.NoError(t, ctx.Err())
	})
}
