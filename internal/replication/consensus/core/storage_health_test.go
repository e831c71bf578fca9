package core_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A voter with a full disk answers heartbeats after each reopening, and has no write in progress then.
func TestVoterThatAcknowledgesNothingIsStalled(t *testing.T) {
	s := &script{}
	listStalled := func() (ids []byte) {
		for _, peer := range s.FindLeader().Status.Peers {
			require.True(t, peer.IsActive)
			if peer.IsStalled {
				ids = append(ids, peer.Key[0])
			}
		}
		return ids
	}
	s.run(t, "cluster 3 0\nfound 1\ndrop Append 1 3\nwrite a\nwait 2s")
	require.Equal(t, []byte{3}, listStalled())
	s.run(t, "heal\nwrite b\nwait 100ms")
	require.Empty(t, listStalled())
}
