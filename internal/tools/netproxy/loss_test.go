package netproxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLossDelaysSegmentsInProportionToTheirPackets(t *testing.T) {
	const rtt, sampleCount = 20 * time.Millisecond, 100_000
	network, first, second := newTestHosts(t)
	network.AddRTT(Hosts(first.Host), Hosts(second.Host), rtt)
	network.AddRules(Rule{From: Hosts(first.Host), To: Hosts(second.Host), LossRatio: 0.01})
	measureDelayedRatio := func(path *path, byteCount int) float64 {
		delayedCount := 0
		for range sampleCount {
			if delay := path.drawLossDelay(byteCount); delay > 0 {
				require.Zero(t, delay%(rtt*5/4))
				delayedCount++
			}
		}
		return float64(delayedCount) / sampleCount
	}
	lossy, reverse := network.computePath(first.Host, second.Host), network.computePath(second.Host, first.Host)
	require.InDelta(t, 0.01, measureDelayedRatio(lossy, 100), 0.003)
	require.InDelta(t, 0.096, measureDelayedRatio(lossy, 10*ipPayloadBytes), 0.01)
	require.Zero(t, measureDelayedRatio(reverse, 10*ipPayloadBytes))
}

func TestLostPacketIsDeliveredAfterARetransmission(t *testing.T) {
	const rtt = 40 * time.Millisecond
	network, first, second := newTestHosts(t)
	network.AddRTT(Hosts(first.Host), Hosts(second.Host), rtt)
	outbound, inbound := connectHosts(t, first, second)
	remove := network.AddLoss(Hosts(first.Host), Hosts(second.Host), 1)
	defer remove()
	startTime := time.Now()
	sendText(t, outbound, "first")
	sendText(t, outbound, "second")
	requireText(t, inbound, "firstsecond")
	require.GreaterOrEqual(t, time.Since(startTime), rtt/2+rtt*5/4)
}
