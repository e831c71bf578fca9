package recovery

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
)

// NewVoterQuery names running voters that have no data, and are in no member list yet.
type NewVoterQuery struct {
	Voters []Peer `json:"voters"`
	// ConfiguredID is the cluster ID in their configuration.
	ConfiguredID identity.ClusterID `json:"configured_id"`
}

// QueryNewVoterStorage returns the Storage of each voter of query that has answered the voter seed. A new voter admits
// only its seeds, so the command cannot ask it. A seed of protocol version 3 refuses.
func QueryNewVoterStorage(
	ctx context.Context, t *transport.Transport, seed identity.Key, query NewVoterQuery,
) (storages map[identity.Key]*Storage, err error) {
	payload, err := json.Marshal(query)
	if err == nil {
		payload, err = queryResult(ctx, t, seed, messageNewVoters, payload)
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(payload, &storages)
	return storages, err
}

// measureNewVoters answers QueryNewVoterStorage. The node's own transport does not admit those voters.
func (n *Node) measureNewVoters(ctx context.Context, payload []byte) ([]byte, error) {
	var query NewVoterQuery
	if err := json.Unmarshal(payload, &query); err != nil {
		return nil, fmt.Errorf("decode the query: %w", err)
	}
	config := transport.Config{
		PrivateKey: n.PrivateKey, ClusterID: query.ConfiguredID, Role: membership.RoleClient, Network: n.Network,
	}
	for _, voter := range query.Voters[:min(len(query.Voters), MaxPeerCount)] {
		config.Seeds = append(config.Seeds, transport.Seed{
			Key: voter.Key, Role: membership.RoleVoter, Addresses: voter.Addresses,
		})
	}
	keyed, err := transport.New(config)
	if err != nil {
		return nil, err
	}
	defer keyed.Close()
	if err := keyed.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	storages := map[identity.Key]*Storage{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, voter := range config.Seeds {
		queries.Go(func() {
			if report, err := QueryReport(ctx, keyed, voter.Key, Query{IncludesStorage: true}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				storages[voter.Key] = report.GetStorage()
			}
		})
	}
	queries.Wait()
	return json.Marshal(storages)
}

// GetStorage returns r.Storage, or else the one volume that a node of protocol version 3 reports.
func (r *Report) GetStorage() *Storage {
	if r.Storage != nil {
		return r.Storage
	}
	only := Volume{FreeBytes: r.FreeBytes}
	return &Storage{DataVolume: only, StateVolume: only, LogVolume: only}
}
