//go:build linux

package main

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
)

func TestMain(m *testing.M) {
	if os.Getenv(specVariable) != "" {
		main()
		return
	}
	m.Run()
}

// The leaf exits on a wrong message, and at the end of the duration.
func TestFeedBetweenTwoNATsSurvivesAddressChanges(t *testing.T) {
	for carrier := range carriers {
		t.Run(carrier, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(&options{Carrier: carrier, rtt: 20 * time.Millisecond, duration: 2 * time.Minute})
			defer b.stop()
			err := b.start(t.TempDir(), true)
			if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
				t.Skip(err)
			}
			require.NoError(t, err)
			sequence, relay := 0, b.hosts[membership.RoleRelay]
			// receiveNewMessages returns what the relay sent until at least 5 new messages had arrived.
			receiveNewMessages := func() (relayBytes int64) {
				before := relay.GetSentBytes()
				for target := time.Now().Add(6 * messageInterval); b.spec.getCommitTime(sequence).Before(target); sequence++ {
					_, isRunning := b.readArrival()
					require.True(t, isRunning, "the leaf exited before message %d", sequence)
				}
				return relay.GetSentBytes() - before
			}
			receiveNewMessages()
			for _, isSilent := range []bool{false, true} {
				require.NoError(t, b.hosts[membership.RoleLeaf].ChangeAddress(isSilent))
				if carrier == "tcp" {
					require.Greater(t, receiveNewMessages(), int64(messageBytes))
					continue
				}
				for receiveNewMessages() > messageBytes { // until hole punching has succeeded
				}
			}
		})
	}
}
