package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
)

// CheckStep is one step of CheckAddress.
type CheckStep uint8

// The steps, in order.
const (
	StepConnect   CheckStep = iota + 1 // DNS, a proxy, TCP and a WebSocket
	StepHandshake                      // the node proves its key
	StepAdmission                      // the node finds this process's key in its member list
)

// AddressCheck is the result of CheckAddress.
type AddressCheck struct {
	// FailedStep is 0, and Err is nil, if the node admits this process's key.
	FailedStep CheckStep
	Err        error
	// HandshakeDuration is set once the node has proved its key.
	HandshakeDuration time.Duration
}

// CheckAddress tests one address of the node with key, or its local socket if address is empty. It sends a link query
// and no hello, so it needs no Start, and does not disturb a running node that has the same key.
func (t *Transport) CheckAddress(ctx context.Context, key identity.Key, address string) AddressCheck {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var check AddressCheck
	fail := func(step CheckStep, err error) AddressCheck {
		if check.FailedStep, check.Err = step, err; isTimeout(err) || ctx.Err() != nil && step != StepConnect {
			check.Err = ErrNoReply
		}
		return check
	}
	var raw net.Conn
	var err error
	if address == "" {
		raw, err = t.sockets.dialLocalSocket(ctx, key)
	} else {
		raw, err = t.sockets.dialAddress(ctx, address)
	}
	if err != nil {
		return fail(StepConnect, err)
	}
	link, err := t.tls.authenticate(ctx, raw, nil, key)
	if err != nil {
		return fail(StepHandshake, err)
	}
	defer link.Close()
	check.HandshakeDuration = link.rtt
	err = t.handshaker.sendLinkQuery(ctx, link)
	if errors.Is(err, wire.ErrMalformed) { // every signature in the reply covers the node's cluster ID
		err = fmt.Errorf("%w: the node's signatures are not for cluster %s", ErrWrongCluster, t.GetClusterID())
	}
	if err != nil {
		return fail(StepAdmission, err)
	}
	return check
}
