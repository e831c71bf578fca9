package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// dialRelay opens a new socket to a relay. It races the relay's addresses, of which this process may reach only one.
func (d *socketDialer) dialRelay(ctx context.Context, relay *peer) (net.Conn, error) {
	d.mutex.Lock()
	addresses, delay := d.addresses.listLocked(relay), dialStagger+2*relay.lastRTT
	d.mutex.Unlock()
	if len(addresses) == 0 {
		return nil, fmt.Errorf("%w: the relay has no known address", ErrUnreachable)
	}
	conn, address, err := d.connectToAny(ctx, addresses, delay)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil && relay.lastAddress == "" { // an address at which the relay has proved its key takes precedence
		relay.lastAddress = address
	}
	return conn, err
}

// connectToAny starts each address when the one before it has failed, or after delay.
func (d *socketDialer) connectToAny(
	ctx context.Context, addresses []string, delay time.Duration,
) (net.Conn, string, error) {
	type result struct {
		conn    net.Conn
		address string
		err     error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	var failures []error
	for startedCount := 0; len(failures) < len(addresses); {
		var stagger <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount, stagger = startedCount+1, time.After(delay)
			attempts.Go(func() {
				conn, err := d.connect(ctx, address)
				select {
				case results <- result{conn: conn, address: address, err: err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			})
		}
		select {
		case finished := <-results:
			if finished.err == nil {
				return finished.conn, finished.address, nil
			}
			failures = append(failures, finished.err)
		case <-stagger:
		case <-ctx.Done():
			return nil, "", ctx.Err()
		}
	}
	return nil, "", errors.Join(failures...)
}
