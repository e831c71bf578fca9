package mux

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (l *link) connectResumable() *sessionPair {
	return l.connectWith(testOptions, func(config *Config) {
		config.SendWindowBytes, config.IsResumable, config.OnDetach = DefaultSendWindowBytes, true, func() {}
	})
}

func TestResumptionsAtRandomTimesLoseAndRepeatNoByte(t *testing.T) {
	for seed := range uint64(20) {
		runLink(t, 10*time.Millisecond, func(t *testing.T, l *link) {
			random := rand.New(rand.NewPCG(seed, 0))
			l.UseSmallPackets()
			l.SetConnectionRate("dialer", 100_000<<random.IntN(6))
			pair := l.connectResumable()
			local, remote := pair.openStream()
			payload := make([]byte, 500_000)
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(payload) // never fails
			results := make(chan error, 4)
			for _, stream := range []*Stream{local, remote} {
				l.tasks.Go(func() { results <- sendFrame(stream, payload) })
				l.tasks.Go(func() {
					_, received, err := stream.ReadFrame()
					if err == nil && !bytes.Equal(received, payload) {
						err = errors.New("the payload has arrived changed")
					}
					results <- err
				})
			}
			for len(results) < cap(results) {
				time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
				if random.IntN(2) == 0 {
					l.BlackHole("dialer")
				}
				outbound, inbound := l.connectSockets()
				dialerOffset, acceptorOffset := pair.dialer.Detach(), pair.acceptor.Detach()
				require.NoError(t, pair.acceptor.Resume(inbound, acceptorOffset, dialerOffset), "seed %d", seed)
				if random.IntN(4) > 0 { // otherwise the acceptor's reply is lost
					require.NoError(t, pair.dialer.Resume(outbound, dialerOffset, acceptorOffset), "seed %d", seed)
				}
			}
			for range cap(results) {
				require.NoError(t, <-results, "seed %d", seed)
			}
		})
	}
}

func TestResumptionRefusesAnOffsetThatIsNotRetained(t *testing.T) {
	runLink(t, 10*time.Millisecond, func(t *testing.T, l *link) {
		pair := l.connectResumable()
		local, _ := pair.openStream()
		require.NoError(t, sendFrame(local, make([]byte, 100_000)))
		sentBytes := pair.dialer.GetStats().SentBytes
		require.ErrorIs(t, pair.dialer.CheckResumption(sentBytes), errNotDetached)
		pair.dialer.Detach()
		require.ErrorContains(t, pair.dialer.CheckResumption(0), "resumes at offset 0")
		require.ErrorContains(t, pair.dialer.CheckResumption(2*sentBytes), "resumes at offset")
		require.NoError(t, pair.dialer.CheckResumption(sentBytes))
	})
}

func TestRetainedOutputIsBounded(t *testing.T) {
	var retained retainedOutput
	for range 3 {
		retained.append(make([]byte, maxRetainedBytes/2+1))
	}
	require.Equal(t, maxRetainedBytes, retained.bytes.size)
	require.EqualValues(t, 3*(maxRetainedBytes/2+1), retained.getEndOffset())
}
