package lan

import (
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestLeafFindsAFollowerUnderItsFormerKey(t *testing.T) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	clusterID, current, former := identity.NewClusterID(), identity.Key{1}, identity.Key{2}
	var responder sync.WaitGroup
	responder.Go(func() { AnswerQueries(socket, clusterID, current, 4001, former) })
	defer responder.Wait()
	defer socket.Close()
	destinations := []netip.AddrPort{socket.LocalAddr().(*net.UDPAddr).AddrPort()}
	var found map[identity.Key]string
	for attempt := 0; attempt < 100 && len(found) == 0; attempt++ { // a busy machine can exceed answerTimeout
		found, err = FindFollowers(t.Context(), destinations, clusterID, []identity.Key{former})
		require.NoError(t, err)
	}
	require.Equal(t, map[identity.Key]string{former: "127.0.0.1:4001"}, found)
}
