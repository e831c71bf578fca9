package rpc_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/delvane/peerlog/internal/network/rpc"
)

func TestNearMinorityDoesNotFailWritesToADistantMajority(t *testing.T) {
	const millisecond = time.Millisecond
	cases := [][2]time.Duration{
		{200 * millisecond, 245 * millisecond},
		{2 * millisecond, 250 * millisecond},
		{2 * millisecond, 400 * millisecond},
		{2 * millisecond, 600 * millisecond},
	}
	for _, roundTrips := range cases {
		t.Run(fmt.Sprint(roundTrips), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startFakeCluster(t)
				minority := cluster.voters[1]
				cluster.elect(nil, minority)
				cluster.elect(cluster.voters[0], cluster.voters[0], cluster.voters[2])
				cluster.update(func() { minority.isInMinority = true })
				for _, voter := range cluster.voters {
					roundTrip := roundTrips[1]
					if voter == minority {
						roundTrip = roundTrips[0]
					}
					cluster.network.SetDelay("client", voter.name, roundTrip/2)
					cluster.network.SetDelay(voter.name, "client", roundTrip/2)
				}
				for _, seeds := range [][]*fakeNode{{minority}, {minority, cluster.voters[2], cluster.voters[0]}} {
					client := cluster.newSeededClient(rpc.Config{}, seeds...)
					requireSuccess(t, client, newPut("first"))
					time.Sleep(2 * time.Second)
					cluster.network.Reset("client")
					requireSuccess(t, client, newPut("after a reconnection"))
				}
			})
		})
	}
}
