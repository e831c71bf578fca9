package transport

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/syncutil"
)

const (
	acceptingIP = "192.0.2.1"
	refusingIP  = "192.0.2.2"
	silentIP    = "2001:db8::1"
)

func dialMockAddress(ctx context.Context, address string) (net.Conn, error) {
	switch address {
	case acceptingIP + ":7100":
		conn, _ := net.Pipe()
		return conn, nil
	case refusingIP + ":7100":
		return nil, syscall.ECONNREFUSED
	default:
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

func setLookupResult(resolver *hostResolver, delay time.Duration, result error, ips ...string) {
	resolver.lookUpHost = func(ctx context.Context, _ string) ([]string, error) {
		if err := syncutil.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		return ips, result
	}
}

func measureDial(t *testing.T, resolver *hostResolver) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := resolver.dialHost(ctx, "voter.test:7100", dialMockAddress)
	if err == nil {
		conn.Close()
	}
	return time.Since(startTime), err
}

func TestDialSucceedsAfterLookupSlowerThanDialTimeout(t *testing.T) {
	for name, backoff := range map[string]time.Duration{"during the lookup": 0, "after the lookup": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				resolver := &hostResolver{}
				setLookupResult(resolver, dialTimeout+100*time.Millisecond, nil, acceptingIP)
				_, err := measureDial(t, resolver)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				time.Sleep(backoff)
				duration, err := measureDial(t, resolver)
				time.Sleep(resolveTimeout) // ends the last lookup
				require.NoError(t, err)
				require.LessOrEqual(t, duration, cachedAddressDelay)
			})
		})
	}
}

func TestDialDoesNotWaitForThePreviousNameserver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changeTime := time.Now().Add(2 * dialTimeout)
		resolver := &hostResolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			if time.Now().Before(changeTime) {
				return nil, cmp.Or[error](syncutil.Sleep(ctx, 40*time.Second), &net.DNSError{IsTimeout: true})
			}
			return []string{acceptingIP}, nil
		}}
		for range 2 {
			_, err := measureDial(t, resolver)
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		duration, err := measureDial(t, resolver)
		time.Sleep(resolveTimeout) // ends the last lookup
		require.NoError(t, err)
		require.LessOrEqual(t, duration, repeatLookupInterval)
	})
}

func TestCachedAddressIsUsedOnlyWithoutDNSReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := &hostResolver{}
		dialWithResult := func(result error, ips ...string) error {
			setLookupResult(resolver, time.Millisecond, result, ips...)
			_, err := measureDial(t, resolver)
			return err
		}
		outage, notFound := &net.DNSError{IsTemporary: true}, &net.DNSError{IsNotFound: true}
		require.ErrorIs(t, dialWithResult(nil, refusingIP), syscall.ECONNREFUSED)
		err := dialWithResult(outage)
		require.ErrorContains(t, err, "no DNS reply for voter.test")
		require.NotErrorIs(t, err, syscall.ECONNREFUSED)
		require.NoError(t, dialWithResult(nil, acceptingIP))
		require.NoError(t, dialWithResult(outage))
		require.NoError(t, dialWithResult(outage))
		require.ErrorIs(t, dialWithResult(notFound), notFound)
		require.ErrorIs(t, dialWithResult(outage), outage)
	})
}

func TestDialTriesEveryAddressOfHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := &hostResolver{}
		setLookupResult(resolver, 0, nil, silentIP, refusingIP, acceptingIP)
		duration, err := measureDial(t, resolver)
		require.NoError(t, err)
		require.Equal(t, addressStagger, duration)
	})
}

func TestDialAlternatesAddressFamilies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := &hostResolver{}
		setLookupResult(resolver, 0, nil, silentIP, "2001:db8::2", "2001:db8::3", acceptingIP)
		duration, err := measureDial(t, resolver)
		require.NoError(t, err)
		require.Equal(t, addressStagger, duration)
	})
}

func TestTCPNetworkDialsThroughItsResolver(t *testing.T) {
	network := newTCPNetwork()
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ip, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	setLookupResult(network.resolver, 0, nil, ip)
	conn, err := network.Dial(t.Context(), "voter.test:"+port)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}
