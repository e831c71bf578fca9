package rpc

import (
	"cmp"

	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// startLocalLink adds a link to the node that runs this client. It never fails and is never silent.
func (c *Client) startLocalLink() {
	c.local = c.dialer.addLinkLocked(c.config.Transport.Self())
	c.local.state, c.local.version = linkLive, version.Current
	c.local.writes.minBaseDelay = minLocalBaseDelay
	c.goroutines.Go(func() {
		var attempts []attempt
		var awaitedEntry protocol.EntryID
		for {
			c.mutex.Lock()
			attempts = c.takeAttemptsLocked(c.local, attempts[:0])
			awaitedEntry = cmp.Or(c.local.awaitedEntry, awaitedEntry)
			c.local.cancelledIDs, c.local.awaitedEntry = nil, protocol.EntryID{}
			c.unlockAndDeliver()
			for index := range attempts {
				c.submitLocally(&attempts[index])
			}
			clear(attempts)
			var applied <-chan struct{}
			if awaitedEntry != (protocol.EntryID{}) {
				applied = c.confirmLocally(awaitedEntry)
			}
			if applied == nil {
				awaitedEntry = protocol.EntryID{}
			}
			if len(attempts) > 0 {
				continue
			}
			select {
			case <-c.local.wakeWriter:
			case <-applied:
			case <-c.ctx.Done():
				return
			}
		}
	})
}

func (c *Client) submitLocally(next *attempt) {
	attemptID := next.attemptID
	done := func(response *protocol.Response, err error) {
		answer := result{attemptID: attemptID, response: response}
		if err != nil {
			answer.refusal = protocol.ConvertError(err, protocol.CodeUnknownOutcome)
		}
		c.handleResults(c.local, []result{answer})
	}
	request, err := protocol.DecodeRequestBody(next.body, next.id, next.origin, next.read)
	if err != nil {
		done(nil, err)
		return
	}
	c.config.Local(next.ctx, request, done)
}

// pollLocalNodeLocked adopts the member list and the view of the node that runs this client, if any.
func (c *Client) pollLocalNodeLocked() {
	hasChanged := c.config.GetMembers != nil && c.members.setLocked(c.config.GetMembers())
	if c.local != nil {
		previous := c.local.view
		c.local.view = c.config.GetLocalView()
		hasChanged = hasChanged || c.local.view != previous
	}
	if hasChanged {
		c.followChangeLocked()
	}
}
