package lan

import (
	"net"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

// startFollower answers on loopback.
func startFollower(t *testing.T, clusterID identity.ClusterID, tcpPort uint16) (identity.Key, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	key := identity.GeneratePrivateKey().Public()
	var responder sync.WaitGroup
	responder.Go(func() { AnswerQueries(socket, clusterID, key, tcpPort) })
	t.Cleanup(func() {
		socket.Close()
		responder.Wait()
	})
	return key, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestLeafFindsOnlyListedFollowersOfItsCluster(t *testing.T) {
	clusterID := identity.NewClusterID()
	listed, listedAddress := startFollower(t, clusterID, 4001)
	_, removedAddress := startFollower(t, clusterID, 4002)
	foreign, foreignAddress := startFollower(t, identity.NewClusterID(), 4003)
	destinations := []netip.AddrPort{removedAddress, foreignAddress, listedAddress}
	var found map[identity.Key]string
	for attempt := 0; attempt < 100 && len(found) == 0; attempt++ { // a busy machine can exceed answerTimeout
		var err error
		found, err = FindFollowers(t.Context(), destinations, clusterID, []identity.Key{foreign, listed})
		require.NoError(t, err)
	}
	require.Equal(t, map[identity.Key]string{listed: "127.0.0.1:4001"}, found)
}

func TestFollowerAnswersOnlyAnExactQuery(t *testing.T) {
	clusterID, nonce := identity.NewClusterID(), []byte("0123456789abcdef")
	follower, address := startFollower(t, clusterID, 4001)
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	require.NoError(t, err)
	defer conn.Close()
	other := encodeQuery(clusterID, make([]byte, nonceBytes))
	foreign := encodeQuery(identity.NewClusterID(), make([]byte, nonceBytes))
	for _, query := range [][]byte{{}, other[:queryBytes-1], append(other, 0), foreign, encodeQuery(clusterID, nonce)} {
		_, err := conn.Write(query)
		require.NoError(t, err)
	}
	answer := make([]byte, 100)
	count, err := conn.Read(answer)
	require.NoError(t, err)
	require.Equal(t, encodeAnswer(clusterID, nonce, follower, 4001), answer[:count])
	require.LessOrEqual(t, count, queryBytes)
}

func TestLastAddressIsTheBroadcastAddress(t *testing.T) {
	require.Equal(t, "10.0.15.255", getLastAddress(netip.MustParsePrefix("10.0.9.17/20")).String())
}
