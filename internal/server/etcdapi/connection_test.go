package etcdapi

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/share"
	"github.com/delvane/peerlog/internal/format/membership"
)

// memberListService implements only Members.
type memberListService struct {
	Service
	members atomic.Pointer[membership.List]
}

func (s *memberListService) Members() *membership.List { return s.members.Load() }

// singleSocketListener implements only Accept.
type singleSocketListener struct {
	net.Listener
	socket net.Conn
}

func (l singleSocketListener) Accept() (net.Conn, error) { return l.socket, nil }

func TestRemovalClosesTheConnectionAndFreesItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, backend := identity.Key{1}, &memberListService{}
		members, err := membership.NewList([]membership.Member{{Name: "voter", Key: key, Role: membership.RoleVoter}})
		require.NoError(t, err)
		backend.members.Store(members)
		pool := share.NewPool(share.Limit{Capacity: 10})
		clientSocket, serverSocket := net.Pipe()
		accepted, err := limitedListener{Listener: singleSocketListener{socket: serverSocket}, connections: pool}.Accept()
		require.NoError(t, err)
		conn := accepted.(*connection)
		require.NoError(t, conn.setOwner(key))
		go (&Server{service: backend}).closeAfterRemoval(conn, key)

		time.Sleep(3*removalCheckInterval + time.Second)
		require.EqualValues(t, 1, pool.GetUsage().Used)

		backend.members.Store(&membership.List{})
		time.Sleep(removalCheckInterval)
		require.Zero(t, pool.GetUsage().Used)
		_, err = clientSocket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
