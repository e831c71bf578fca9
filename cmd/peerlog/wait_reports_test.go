package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/server/fleet"
)

func TestWaitLastsUntilStatusHasTheReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf := client.Member{Key: client.PublicKey{1}, Role: client.RoleLeaf}
		measureWait := func(reportDelay time.Duration, isRestricted bool) time.Duration {
			start := time.Now()
			waitForReports(t.Context(), []client.Member{leaf}, func(context.Context) (*fleet.View, error) {
				nodes := []*fleet.Node{{Key: leaf.Key, Health: fleet.HealthOffline}, {Health: fleet.HealthOffline}}
				if time.Since(start) >= reportDelay {
					nodes[0].Health = fleet.HealthOK
				}
				return &fleet.View{Nodes: nodes, IsRestricted: isRestricted}, nil
			})
			return time.Since(start)
		}
		require.Equal(t, time.Second, measureWait(time.Second, false))
		require.Equal(t, reportTimeout, measureWait(time.Hour, false))
		require.Zero(t, measureWait(time.Hour, true))
	})
}
