package transport_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/delvane/peerlog/internal/network/transport"
)

const sevenVoters = "voter1 voter2 voter3 voter4 voter5 voter6 voter7"

// dialVoters connects client1 to the voters from firstNumber on, all at once.
func (c *cluster) dialVoters(firstNumber int) <-chan error {
	var dials errgroup.Group
	for number := firstNumber; number <= 7; number++ {
		dials.Go(func() error {
			_, err := c.nodes["client1"].tryConnect(c.nodes[fmt.Sprint("voter", number)], transport.StreamRequest)
			return err
		})
	}
	result := make(chan error, 1)
	go func() { result <- dials.Wait() }()
	return result
}

func TestHandshakesOfAClientDoNotFillASlowLink(t *testing.T) {
	t.Parallel()
	runCluster(t, sevenVoters+" client1", func(t *testing.T, c *cluster) {
		c.network.UseSmallPackets()
		c.limitLink("client1", 128*kilobit)
		c.startAll()
		first := c.nodes["client1"].connect(t, c.nodes["voter1"], transport.StreamRequest)
		longestExchange := measureLongestExchange(t, first, c.dialVoters(2))
		t.Log("longest exchange:", longestExchange)
		require.Less(t, longestExchange, 400*time.Millisecond)
	})
}

func TestHandshakesOfAClientOverlapOnAFastLink(t *testing.T) {
	t.Parallel()
	runCluster(t, sevenVoters+" client1", func(t *testing.T, c *cluster) {
		c.startAll()
		const roundTrip = 20 * time.Millisecond
		// A dial and an exchange take 4 round trips. The handshakes start in groups of 2, 4 and 1.
		require.LessOrEqual(t, measureDuration(func() { require.NoError(t, <-c.dialVoters(1)) }), 6*roundTrip)
	})
}

// pausingListener delays the read of each ClientHello, as on a busy acceptor.
type pausingListener struct{ net.Listener }

type pausingConn struct {
	net.Conn
	readCount int
}

func (l pausingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &pausingConn{Conn: conn}, err
}

func (c *pausingConn) Read(data []byte) (int, error) {
	if c.readCount++; c.readCount == 2 {
		time.Sleep(100 * time.Millisecond)
	}
	return c.Conn.Read(data)
}

type pausingNetwork struct{ transport.Network }

func (n pausingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return pausingListener{listener}, err
}

func TestBusyAcceptorIsNotTakenForASlowLink(t *testing.T) {
	t.Parallel()
	runCluster(t, "voter1 client1", func(t *testing.T, c *cluster) {
		voter := c.nodes["voter1"]
		voter.config.Network = pausingNetwork{voter.config.Network}
		c.startAll()
		stream := c.nodes["client1"].connect(t, voter, transport.StreamRequest)
		time.Sleep(200 * time.Millisecond)
		require.Zero(t, stream.GetQueueAllowance())
	})
}
