package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	// resolveTimeout exceeds dialTimeout, because the system's resolver waits 5 s for each silent nameserver.
	resolveTimeout = time.Minute
	// repeatLookupInterval spaces the queries of one lookup. A query keeps the nameservers with which it began,
	// so only a new one finds those of another network.
	repeatLookupInterval = 3 * time.Second
	// cachedAddressDelay is how long a lookup may run before dials use the result of the previous one.
	cachedAddressDelay = 500 * time.Millisecond
	// addressStagger separates the connects to the IP addresses of one host, as in RFC 8305.
	addressStagger = 250 * time.Millisecond
	// maxResolvedHosts bounds the cache, because peers choose the names in their address records.
	maxResolvedHosts = 1024
)

type lookupFunc func(ctx context.Context, host string) ([]string, error)

// hostResolver runs DNS lookups that outlive the dials that wait for them, and keeps each host's last result.
type hostResolver struct {
	lookUpHost lookupFunc

	mutex   sync.Mutex
	lookups map[string]*hostLookup // the latest of each host
}

type hostLookup struct {
	startTime time.Time
	cachedIPs []string
	done      chan struct{} // closed once ips and err are set
	ips       []string      // cachedIPs if err leaves open whether the host exists
	err       error
}

// resolveHost returns the IP addresses of host. They are from an earlier lookup if this one is slow or fails.
func (r *hostResolver) resolveHost(ctx context.Context, host string) (ips []string, isCached bool, err error) {
	lookup := r.startLookup(host)
	var timeout <-chan time.Time
	if len(lookup.cachedIPs) > 0 {
		timeout = time.After(cachedAddressDelay - time.Since(lookup.startTime))
	}
	select {
	case <-lookup.done:
		if len(lookup.ips) == 0 {
			return nil, false, lookup.err
		}
		return lookup.ips, lookup.err != nil, nil
	case <-timeout:
		return lookup.cachedIPs, true, nil
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
}

// startLookup returns the running lookup of host, or else starts one.
func (r *hostResolver) startLookup(host string) *hostLookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lookup := &hostLookup{startTime: time.Now(), done: make(chan struct{})}
	if previous := r.lookups[host]; previous != nil {
		select {
		case <-previous.done:
			lookup.cachedIPs = previous.ips
		default:
			return previous
		}
	} else if r.lookups == nil || len(r.lookups) >= maxResolvedHosts {
		r.lookups = map[string]*hostLookup{}
	}
	r.lookups[host] = lookup
	lookUpHost := r.lookUpHost
	go func() {
		defer close(lookup.done)
		lookup.ips, lookup.err = raceQueries(host, lookUpHost)
		var failure *net.DNSError
		if errors.As(lookup.err, &failure) && !failure.IsNotFound {
			lookup.ips = lookup.cachedIPs
		}
	}()
	return lookup
}

// raceQueries starts a query after each repeatLookupInterval, and returns the first result.
func raceQueries(host string, lookUpHost lookupFunc) ([]string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	results := make(chan hostLookup, 1)
	for {
		go func() {
			ips, err := lookUpHost(ctx, host)
			select {
			case results <- hostLookup{ips: ips, err: err}:
			default: // another query has ended first
			}
		}()
		select {
		case result := <-results:
			return result.ips, result.err
		case <-time.After(repeatLookupInterval):
		}
	}
}

type dialFunc func(ctx context.Context, address string) (net.Conn, error)

// dialHost resolves the host of address, unless it is an IP address, and connects with dial.
func (r *hostResolver) dialHost(ctx context.Context, address string, dial dialFunc) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return dial(ctx, address)
	}
	ips, isCached, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	conn, err := raceAddresses(ctx, alternateFamilies(ips), port, dial)
	if err != nil && isCached {
		// err is not wrapped, because a refusal may come from a machine that no longer has the name.
		return nil, errors.New("no DNS reply for " + host + ", and its previous address failed: " + err.Error())
	}
	return conn, err
}

// alternateFamilies interleaves the IPv6 and the IPv4 addresses of ips, starting with the family of the first
// (RFC 8305, section 4). Otherwise each address of a family that drops packets would cost addressStagger.
func alternateFamilies(ips []string) []string {
	var preferred, others, interleaved []string
	for _, ip := range ips {
		if strings.Contains(ip, ":") == strings.Contains(ips[0], ":") {
			preferred = append(preferred, ip)
		} else {
			others = append(others, ip)
		}
	}
	for index := range max(len(preferred), len(others)) {
		if index < len(preferred) {
			interleaved = append(interleaved, preferred[index])
		}
		if index < len(others) {
			interleaved = append(interleaved, others[index])
		}
	}
	return interleaved
}

// raceAddresses returns the first connection to one of ips, or else the error of the preferred one, ips[0].
func raceAddresses(ctx context.Context, ips []string, port string, dial dialFunc) (net.Conn, error) {
	if len(ips) == 0 {
		return nil, errors.New("the host has no IP address")
	}
	return raceDials(ctx, ips, addressStagger, func(ctx context.Context, ip string) (net.Conn, error) {
		return dial(ctx, net.JoinHostPort(ip, port))
	})
}

// raceDials starts each of routes when the one before it has failed, or after stagger.
// It returns the first connection, or else the error of routes[0].
func raceDials[Route any](
	ctx context.Context, routes []Route, stagger time.Duration, dial func(context.Context, Route) (net.Conn, error),
) (winner net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var attempts sync.WaitGroup
	connections := make(chan net.Conn, len(routes))
	for index, route := range routes {
		failed := make(chan struct{})
		attempts.Go(func() {
			conn, dialErr := dial(ctx, route)
			if dialErr == nil {
				connections <- conn
				cancel()
				return
			}
			if index == 0 {
				err = dialErr
			}
			close(failed)
		})
		select {
		case <-failed:
		case <-time.After(stagger):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	attempts.Wait()
	close(connections)
	if winner = <-connections; winner == nil {
		return nil, err
	}
	for conn := range connections {
		conn.Close()
	}
	return winner, nil
}
