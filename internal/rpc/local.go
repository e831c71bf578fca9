package rpc

import "github.com/delvane/peerlog/internal/protocol"

// startLocalLink adds a link to the node that runs this client. It never fails and is never silent.
func (c *Client) startLocalLink() {
	c.local = c.addLinkLocked(c.config.Transport.Self())
	c.local.isRunning, c.local.isConnected = true, true
	c.goroutines.Go(func() {
		var attempts []attempt
		for {
			c.mutex.Lock()
			attempts, c.local.cancelledIDs = c.takeAttemptsLocked(c.local, attempts[:0]), nil
			c.mutex.Unlock()
			for index := range attempts {
				c.submitLocally(&attempts[index])
			}
			if clear(attempts); len(attempts) > 0 {
				continue
			}
			select {
			case <-c.local.wakeWriter:
			case <-c.ctx.Done():
				return
			}
		}
	})
}

func (c *Client) submitLocally(next *attempt) {
	callID := next.callID
	done := func(response *protocol.Response, err error) {
		answer := result{callID: callID, response: response}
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
	hasChanged := c.config.GetMembers != nil && c.setMembersLocked(c.config.GetMembers())
	if c.local != nil {
		previous := c.local.view
		c.local.view = c.config.GetLocalView()
		hasChanged = hasChanged || c.local.view != previous
	}
	if hasChanged {
		c.updateLeaderLocked()
		c.dispatchWaitingLocked(true)
	}
}
