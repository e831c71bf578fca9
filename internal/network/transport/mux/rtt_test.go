package mux

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRTTCountsAPauseOnceAndFollowsALastingDelay(t *testing.T) {
	const rtt = 20 * time.Millisecond
	runLink(t, rtt, func(t *testing.T, l *link) {
		session := l.connect(testOptions).dialer
		sendPings := func(count int) {
			for range count {
				session.SendPing()
				time.Sleep(rtt)
			}
		}
		sendPings(5)
		time.Sleep(rtt) // no pong is in flight
		l.Isolate("acceptor")
		sendPings(10)
		time.Sleep(time.Second)
		l.Heal()
		time.Sleep(rtt)
		require.Less(t, session.GetStats().RTT, 3*rtt)

		l.SetDefaultDelay(10 * rtt)
		sendPings(60)
		require.Greater(t, session.GetStats().RTT, 19*rtt)
	})
}
