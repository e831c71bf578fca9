// Package enrolclient sends the join or the key rotation of a device, whose key need not be a member.
//
// It returns only a verdict that one of the device's known voters has signed, or a voter to which their links
// lead. Anything else is retried.
package enrolclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/voterchain"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	// attemptStagger exceeds the usual time to a verdict, so that most requests reach the leader once.
	attemptStagger = time.Second
	// retryDelay is the mean wait before an address is tried again.
	retryDelay = time.Second
	// maxListedFailures keeps the error to a few lines.
	maxListedFailures = 3
)

// ErrNoVerdict means that the request may or may not have been applied. Repeat it with the same keys.
var ErrNoVerdict = errors.New("no voter has answered")

// Client reaches one cluster.
type Client struct {
	// Network is real TCP if nil.
	Network transport.Network
	// Seeds may repeat a key.
	Seeds []transport.Seed
}

// endpoint is one address of a seed.
type endpoint struct {
	seed    transport.Seed
	address string
	err     error // of the last attempt that has ended by itself
}

// Join adds the members of name, one for each of keys. The error is an *enrolment.RefusalError or wraps ErrNoVerdict.
func (c *Client) Join(ctx context.Context, token identity.PrivateKey, name string, keys []identity.PrivateKey) error {
	return c.sendRequest(ctx, func(voters voterchain.Keys) *enrolment.Request {
		return enrolment.NewRequest(token, name, keys, voters)
	})
}

// RotateKey gives the member with the key current the key next. Its errors are those of Join.
func (c *Client) RotateKey(ctx context.Context, current, next identity.PrivateKey) error {
	return c.sendRequest(ctx, func(voters voterchain.Keys) *enrolment.Request {
		return enrolment.NewRequest(current, "", []identity.PrivateKey{next}, voters)
	})
}

// ProbeQuorum returns nil if the node with key at address reaches a voter that is in contact with a quorum.
// It asks to rotate a random key, which such a voter refuses after one read round and before any write.
func (c *Client) ProbeQuorum(ctx context.Context, key identity.Key, address string) error {
	next := []identity.PrivateKey{identity.GeneratePrivateKey()}
	request := enrolment.NewRequest(identity.GeneratePrivateKey(), "", next, c.listVoters())
	_, err := c.queryEndpoint(ctx, &endpoint{seed: transport.Seed{Key: key}, address: address}, request)
	return err
}

// listVoters prefers the earlier seeds if there are more than a list can have.
func (c *Client) listVoters() (voters voterchain.Keys) {
	for _, seed := range c.Seeds {
		if seed.Role == membership.RoleVoter && !slices.Contains(voters, seed.Key) && len(voters) < membership.MaxVoters {
			voters = append(voters, seed.Key)
		}
	}
	slices.SortFunc(voters, identity.Key.Compare)
	return voters
}

// listEndpoints puts the voters last, because a device may be unable to dial them. The order is otherwise random.
func (c *Client) listEndpoints() []*endpoint {
	var voters, others []*endpoint
	for _, seed := range c.Seeds {
		for _, address := range seed.Addresses {
			isDuplicate := func(listed *endpoint) bool { return listed.seed.Key == seed.Key && listed.address == address }
			switch {
			case seed.Role == membership.RoleLeaf || slices.ContainsFunc(slices.Concat(voters, others), isDuplicate):
			case seed.Role == membership.RoleVoter:
				voters = slices.Insert(voters, rand.IntN(len(voters)+1), &endpoint{seed: seed, address: address})
			default:
				others = slices.Insert(others, rand.IntN(len(others)+1), &endpoint{seed: seed, address: address})
			}
		}
	}
	return slices.Concat(others, voters)
}

// requestBuilder returns a request that accepts the verdict of each of voters.
type requestBuilder func(voters voterchain.Keys) *enrolment.Request

// sendRequest starts each endpoint when the one before it has failed, or after attemptStagger.
func (c *Client) sendRequest(ctx context.Context, buildRequest requestBuilder) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	endpoints := c.listEndpoints()
	reasons := make(chan string, len(endpoints))
	var attempts sync.WaitGroup
	for _, target := range endpoints {
		failed := make(chan struct{}, 1)
		attempts.Go(func() {
			if reason, hasVerdict := c.retryEndpoint(ctx, target, buildRequest, failed); hasVerdict {
				reasons <- reason
				cancel()
			}
		})
		select {
		case <-failed:
		case <-time.After(attemptStagger):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			break
		}
	}
	attempts.Wait()
	close(reasons)
	err := newNoVerdictError(endpoints)
	for reason := range reasons {
		if reason == "" { // a refusal by another path has preceded it
			return nil
		}
		err = &enrolment.RefusalError{Reason: reason}
	}
	return err
}

// retryEndpoint returns when it has a verdict, or ctx has ended.
func (c *Client) retryEndpoint(
	ctx context.Context, target *endpoint, buildRequest requestBuilder, failed chan<- struct{},
) (reason string, hasVerdict bool) {
	request, failureCount := buildRequest(c.listVoters()), 0
	for {
		reason, err := c.queryEndpoint(ctx, target, request)
		if err == nil {
			return reason, true
		}
		if ctx.Err() == nil || target.err == nil {
			target.err = err
		}
		delay := transport.GetRetryAfter(err)
		if !errors.Is(err, transport.ErrBusy) {
			syncutil.Notify(failed)
			delay = max(delay, retryDelay/2+rand.N(retryDelay))
			if failureCount++; failureCount%failuresPerLinkQuery == 1 {
				if voters := c.findNewerVoters(ctx, target, request); len(voters) > 0 {
					request, failureCount = buildRequest(voters), 0
				}
			}
		}
		if syncutil.Sleep(ctx, delay) != nil {
			return "", false
		}
	}
}

func (c *Client) queryEndpoint(
	ctx context.Context, target *endpoint, request *enrolment.Request,
) (reason string, err error) {
	reply, err := transport.QueryEnrolment(ctx, c.Network, target.seed.Key, target.address, request.Encode())
	if err != nil {
		return "", err
	}
	signer, reason, err := request.OpenVerdict(reply)
	if err == nil && !request.Voters.Contains(signer) {
		return "", fmt.Errorf("the verdict is signed by key %s, which is not a known voter", signer.ShortString())
	}
	return reason, err
}

func newNoVerdictError(endpoints []*endpoint) error {
	if len(endpoints) == 0 {
		return fmt.Errorf("%w: no seed has an address", ErrNoVerdict)
	}
	var lines []string
	for _, failed := range endpoints {
		if failed.err != nil {
			cause := transport.DescribeCause(failed.err)
			lines = append(lines, fmt.Sprintf("%s %s: %s", failed.seed.Role, failed.address, cause))
		}
	}
	if count := len(lines); count > maxListedFailures+1 {
		lines = append(lines[:maxListedFailures], fmt.Sprintf("and %d more addresses", count-maxListedFailures))
	}
	return fmt.Errorf("%w:\n  %s", ErrNoVerdict, strings.Join(lines, "\n  "))
}
