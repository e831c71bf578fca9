package transport

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func TestDialErrorNamesEachCauseOnce(t *testing.T) {
	offline := &net.OpError{Op: "dial", Net: "tcp", Err: os.NewSyscallError("connect", syscall.ENETUNREACH)}
	failures := &dialError{}
	failures.record(route{kind: routeDirect, address: "voter:1"}, offline)
	for index := range 4 {
		toRelay := &dialError{}
		toRelay.record(route{kind: routeDirect, address: fmt.Sprint("relay:", index)}, offline)
		failures.record(route{kind: routeRelayed, relay: identity.Key{byte(index)}}, toRelay)
	}
	failures.record(route{kind: routeDirect, address: "voter:2"}, os.ErrDeadlineExceeded)
	require.EqualError(t, failures, "unreachable: voter:1, relay at relay:0, relay at relay:1, and 2 more: "+
		syscall.ENETUNREACH.Error()+"; voter:2: "+os.ErrDeadlineExceeded.Error())
}
