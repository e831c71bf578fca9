package transport

import "github.com/delvane/peerlog/internal/format/membership"

// StartSpare starts a client transport with the key and network of t, whose connections share no buffer with t.
func (t *Transport) StartSpare() (*Transport, error) {
	config := Config{
		PrivateKey: t.config.PrivateKey, ClusterID: t.config.ClusterID, Role: membership.RoleClient,
		RelayOnly: t.config.RelayOnly, Seeds: t.config.Seeds, MaxVersion: t.config.MaxVersion,
		Network: t.config.Network, Logger: t.config.Logger,
		Succession: SuccessionConfig{Adopted: t.GetSuccessions()},
	}
	if t.hasRole(membership.RoleClient) { // the peer cache of a node has only one writer
		config.PeerCache, config.OfflineNode = t.config.PeerCache, t.config.OfflineNode
	}
	spare, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := spare.Start(); err != nil {
		spare.Close()
		return nil, err
	}
	return spare, nil
}
