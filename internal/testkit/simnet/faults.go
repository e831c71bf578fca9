package simnet

import "time"

// update applies a change and wakes everything that might now proceed.
func (n *Network) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
	for pipe := range n.pipes {
		pipe.changed.Broadcast()
	}
}

func (n *Network) updateLink(from, to string, change func(*link)) {
	n.update(func() { change(n.getLinkLocked(n.getHostLocked(from), n.getHostLocked(to))) })
}

// SetDefaultDelay sets the one-way delay of every link that has none of its own.
func (n *Network) SetDefaultDelay(delay time.Duration) { n.update(func() { n.defaultDelay = delay }) }

// UseSmallPackets delivers data in IP packets instead of larger units, as a slow link needs.
func (n *Network) UseSmallPackets() { n.update(func() { n.packetBytes = ipPayloadBytes }) }

// SetDelay sets the delay of one direction.
func (n *Network) SetDelay(from, to string, delay time.Duration) {
	n.updateLink(from, to, func(l *link) { l.delay, l.hasDelay = delay, true })
}

// SetBandwidth limits one direction. Its connections share one queue. Zero removes the limit.
func (n *Network) SetBandwidth(from, to string, bytesPerSecond int) {
	n.updateLink(from, to, func(l *link) { l.queue.bytesPerSecond = bytesPerSecond })
}

// SetUplink limits everything that a host sends. Zero removes the limit.
func (n *Network) SetUplink(name string, bytesPerSecond int) {
	n.update(func() { n.getHostLocked(name).uplink.bytesPerSecond = bytesPerSecond })
}

// SetDownlink limits everything that a host receives. Zero removes the limit.
func (n *Network) SetDownlink(name string, bytesPerSecond int) {
	n.update(func() { n.getHostLocked(name).downlink.bytesPerSecond = bytesPerSecond })
}

// SetConnectionRate limits each direction of each connection of a host. Unlike the queue of an uplink, that of a
// connection delays no other and ends with it, as if the data waited in a socket's buffer.
func (n *Network) SetConnectionRate(name string, bytesPerSecond int) {
	n.update(func() { n.getHostLocked(name).connectionRate = bytesPerSecond })
}

// SetAccessDelay adds a one-way delay to everything that a host sends or receives.
func (n *Network) SetAccessDelay(name string, delay time.Duration) {
	n.update(func() { n.getHostLocked(name).accessDelay = delay })
}

// SetJitter delays each packet of one direction by a further random time below jitter.
func (n *Network) SetJitter(from, to string, jitter time.Duration) {
	n.updateLink(from, to, func(l *link) { l.jitter = jitter })
}

// SetLoss makes one direction lose lossRatio of its IP packets. Each is retransmitted, and
// holds up the bytes behind it meanwhile. The sender keeps its rate, as with BBR.
func (n *Network) SetLoss(from, to string, lossRatio float64) {
	n.updateLink(from, to, func(l *link) { l.lossRatio = lossRatio })
}

// SetBlocked holds, or releases, what from sends to to.
func (n *Network) SetBlocked(from, to string, isBlocked bool) {
	n.updateLink(from, to, func(l *link) { l.isBlocked = isBlocked })
}

// Partition blocks both directions between every host of left and every host of right.
func (n *Network) Partition(left, right []string) {
	for _, from := range left {
		for _, to := range right {
			n.SetBlocked(from, to, true)
			n.SetBlocked(to, from, true)
		}
	}
}

// Isolate blocks all traffic of one host.
func (n *Network) Isolate(name string) { n.update(func() { n.getHostLocked(name).isIsolated = true }) }

// Rejoin undoes Isolate.
func (n *Network) Rejoin(name string) { n.update(func() { n.getHostLocked(name).isIsolated = false }) }

// Heal undoes SetBlocked, Partition and Isolate.
func (n *Network) Heal() {
	n.update(func() {
		for _, link := range n.links {
			link.isBlocked = false
		}
		for _, host := range n.hosts {
			host.isIsolated = false
		}
	})
}

// SetNAT makes dials to a host time out, or succeed again. Its own dials are unaffected.
func (n *Network) SetNAT(name string, isNATed bool) {
	n.update(func() { n.getHostLocked(name).isNATed = isNATed })
}

// BlackHole silently kills the existing connections of a host; new ones work.
func (n *Network) BlackHole(name string) {
	n.updatePipes(name, func(p *pipe) { p.isBlackHoled, p.packets, p.queuedBytes = true, nil, 0 })
}

// Reset fails the existing connections of a host at both ends, and drops their unread bytes.
func (n *Network) Reset(name string) { n.updatePipes(name, func(p *pipe) { p.isReset = true }) }

func (n *Network) updatePipes(name string, change func(*pipe)) {
	n.update(func() {
		for pipe := range n.pipes {
			if pipe.from.name == name || pipe.to.name == name {
				change(pipe)
			}
		}
	})
}

// Roam renames a host and black-holes its connections. Its listeners answer at the new name.
func (n *Network) Roam(oldName, newName string) {
	n.update(func() {
		host := n.getHostLocked(oldName)
		delete(n.hosts, oldName)
		host.name, n.hosts[newName] = newName, host
	})
	n.BlackHole(newName)
}

// CountSockets returns the number of connection ends that have not been closed.
func (n *Network) CountSockets() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count := 0
	for pipe := range n.pipes {
		if !pipe.isReaderClosed {
			count++
		}
	}
	return count
}
