package rpc

import "github.com/delvane/peerlog/internal/base/version"

// GetKnownClusterVersion returns the highest cluster version that a connected node has announced, or 0.
func (c *Client) GetKnownClusterVersion() (highest version.Protocol) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for link := range c.allLinksLocked {
		highest = max(highest, link.view.ClusterVersion)
	}
	return highest
}
