package proxydial

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	for text, expected := range map[string]string{
		"10.0.0.1:1080":                 "SOCKS5 proxy 10.0.0.1:1080",
		"socks5h://user:secret@proxy":   "SOCKS5 proxy proxy:1080",
		"http://user:secret@proxy:3128": "HTTP proxy proxy:3128",
		"https://[::1]/":                "HTTP proxy [::1]:443",
	} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, parsed.String())
	}
	for _, text := range []string{
		"proxy", "ftp://user:secret@proxy", "http://user:secret@", "http://user:secret@proxy:x", "user:secret@proxy:80",
		"http://user:secret@proxy/path",
	} {
		_, err := Parse(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "secret")
	}
}

// fakeNetwork has a CONNECT proxy at proxy:3128. Every other address behaves as directErr says.
type fakeNetwork struct {
	// directErr is context.DeadlineExceeded for a firewall that drops packets.
	directErr error
	// response is empty for a proxy that never answers.
	response string

	mutex  sync.Mutex
	dialed []string
}

func (n *fakeNetwork) dial(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	n.dialed = append(n.dialed, address)
	n.mutex.Unlock()
	if address != "proxy:3128" && errors.Is(n.directErr, context.DeadlineExceeded) {
		<-ctx.Done()
	}
	if address != "proxy:3128" && n.directErr != nil {
		return nil, n.directErr
	}
	near, far := net.Pipe()
	response := n.response
	go func() {
		if _, err := http.ReadRequest(bufio.NewReader(far)); err == nil && response != "" {
			_, _ = io.WriteString(far, response)
		}
	}()
	return near, nil
}

func TestEnvironmentRacesTheDirectRouteAndTheProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://user:secret@proxy:3128")
	t.Setenv("NO_PROXY", "depot")
	synctest.Test(t, func(t *testing.T) {
		environment, network := LoadEnvironment(), &fakeNetwork{response: "HTTP/1.1 200 OK\r\n\r\n"}
		dial := func(address string, expectedDials ...string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			network.dialed = nil
			conn, err := environment.Dial(ctx, address, network.dial)
			if err == nil {
				conn.Close()
			}
			require.Equal(t, expectedDials, network.dialed)
			return err
		}
		require.NoError(t, dial("relay:443", "relay:443"))

		network.directErr = syscall.ECONNREFUSED
		require.ErrorIs(t, dial("relay:443", "relay:443"), syscall.ECONNREFUSED, "the node has exited")
		require.NoError(t, dial("relay:443", "relay:443", "proxy:3128"), "or a firewall refuses it")
		require.NoError(t, dial("relay:443", "proxy:3128"))
		require.Error(t, dial("depot:7100", "depot:7100"))

		network.directErr = context.DeadlineExceeded
		require.NoError(t, dial("voter:7100", "voter:7100", "proxy:3128"))

		network.directErr, network.response = nil, ""
		require.NoError(t, dial("relay:443", "proxy:3128", "relay:443"), "the truck has left the proxy's network")

		network.directErr, network.response = syscall.ECONNREFUSED, "HTTP/1.1 407 Proxy Authentication Required\r\n\r\n"
		err := dial("voter:7100", "proxy:3128", "voter:7100")
		require.EqualError(t, err,
			"connection refused, and dial voter:7100 through HTTP proxy proxy:3128: HTTP 407 Proxy Authentication Required")
		require.NotErrorIs(t, err, syscall.ECONNREFUSED)
		network.response = "HTTP/1.1 200 OK\r\n\r\n"
		require.NoError(t, dial("voter:7100", "proxy:3128"), "a failed dial keeps the order of the routes")
	})
}

func TestEnvironmentLeavesARouteWhoseHandshakeFails(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "http://proxy:3128")
	synctest.Test(t, func(t *testing.T) {
		environment, network := LoadEnvironment(), &fakeNetwork{response: "HTTP/1.1 200 OK\r\n\r\n"}
		dial := func(expectedDials ...string) (startTime time.Time) {
			time.Sleep(time.Second)
			network.dialed, startTime = nil, time.Now()
			conn, err := environment.Dial(t.Context(), "voter:7100", network.dial)
			require.NoError(t, err)
			conn.Close()
			require.Equal(t, expectedDials, network.dialed)
			return startTime
		}
		network.directErr = syscall.ECONNREFUSED
		dial("voter:7100", "proxy:3128")
		network.directErr = nil
		firstTime, secondTime := dial("proxy:3128"), dial("proxy:3128")
		environment.RecordHandshakeFailure("voter:7100", firstTime)
		environment.RecordHandshakeFailure("voter:7100", secondTime)
		environment.RecordHandshakeFailure("voter:7100", dial("voter:7100")) // as behind a firewall that accepts
		dial("proxy:3128")
		time.Sleep(time.Second)
		environment.RecordHandshakeFailure("voter:7100", time.Now()) // this attempt has not connected
		dial("proxy:3128")
	})
}

func TestConnectRefusesAnAddressThatAddsAHeader(t *testing.T) {
	selected, err := Parse("http://proxy:3128")
	require.NoError(t, err)
	network := &fakeNetwork{response: "HTTP/1.1 200 OK\r\n\r\n"}
	_, err = selected.Dial(t.Context(), "a HTTP/1.1\r\nX-Header:1", network.dial)
	require.ErrorContains(t, err, "invalid host")
}
