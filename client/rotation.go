package client

import (
	"context"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/network/transport"
)

const (
	repetitionTimeout = 15 * time.Second
	// The repetitions are minRepetitionDelay apart at first, because a refusal may come from an outdated node.
	minRepetitionDelay = 3 * time.Second
	maxRepetitionDelay = time.Minute
)

// repeatRotations asks the voters to repeat the rotation of key whenever a node refuses it, until the client closes.
// A recovery may have undone that rotation.
func (c *Client) repeatRotations(key identity.PrivateKey, network transport.Network) {
	for delay := minRepetitionDelay; ; delay = min(2*delay, maxRepetitionDelay) {
		select {
		case <-c.transport.Refused():
		case <-c.ctx.Done():
			return
		}
		c.expectsAdmission.Store(true)
		ctx, cancel := context.WithTimeout(c.ctx, repetitionTimeout)
		cluster := enrolclient.Client{Network: network, Seeds: c.transport.ListKnownSeeds()}
		c.expectsAdmission.Store(cluster.RepeatRotation(ctx, key) == nil)
		cancel()
		if syncutil.Sleep(c.ctx, delay) != nil {
			return
		}
	}
}
