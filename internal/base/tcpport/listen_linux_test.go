package tcpport

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseEndsListeningDespiteAnInheritedDescriptor(t *testing.T) {
	first, err := Listen("127.83.0.1:0") // no other test uses this address, so none takes the port
	require.NoError(t, err)
	// The copy stands for a child between fork and exec.
	inherited, err := first.(interface{ File() (*os.File, error) }).File()
	require.NoError(t, err)
	defer inherited.Close()
	acceptErrors := make(chan error)
	go func() {
		_, err := first.Accept()
		acceptErrors <- err
	}()

	require.NoError(t, first.Close())
	require.ErrorIs(t, <-acceptErrors, net.ErrClosed)
	second, err := Listen(first.Addr().String())
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
