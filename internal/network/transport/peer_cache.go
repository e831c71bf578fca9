package transport

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/syncutil"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// PeerCache keeps the newest voters and relays, and their addresses, from one start to the next.
// The content decides whom the process trusts, so the process signs it.
type PeerCache interface {
	// Load returns an error that wraps fs.ErrNotExist before the first Save.
	Load() ([]byte, error)
	// Save replaces the content atomically.
	Save(content []byte) error
}

const (
	peerCacheMagic   = "PLPC"
	peerCacheVersion = 1
	// minCachedPeerBytes is a key, an empty address and an empty list.
	minCachedPeerBytes = len(identity.Key{}) + 2
	maxCachedNames     = 256
	maxCachedFollowers = 1024
)

// knownAddresses is where a voter or relay was last found.
type knownAddresses struct {
	working    string   // of the last direct dial that succeeded
	advertised []string // of the newest address record
}

// list returns the addresses, most likely first.
func (a knownAddresses) list() []string {
	if a.working == "" {
		return a.advertised
	}
	others := slices.DeleteFunc(slices.Clone(a.advertised), func(address string) bool { return address == a.working })
	return slices.Insert(others, 0, a.working)[:min(len(others)+1, MaxAddresses)]
}

type cachedPeer struct {
	key identity.Key
	knownAddresses
}

// cacheContent is the content of a PeerCache:
//
//	"PLPC" | version (1) | cluster ID (16) | listed version (varint) |
//	member list version (varint) | voter keys | relay keys | removed seed keys | links |
//	count (varint) | peer... | node names | successions, if there are any | signature (64)
//	peer: key (32) | working address | advertised addresses
//
// A peer that is neither a voter nor a relay is a follower of that member list. Only a client stores such peers.
type cacheContent struct {
	clusterID     identity.ClusterID // the configured one
	successions   succession.Chain
	listedVersion uint64
	voters        voterchain.VoterList
	relays        voterchain.Keys
	removedSeeds  voterchain.Keys
	links         []voterchain.Link
	peers         []cachedPeer
	nodeNames     []string
	// hasFollowers is not stored. It means that peers has the followers, and not only the voters and relays.
	hasFollowers bool
}

func (c *cacheContent) addPeer(added cachedPeer) {
	if !slices.ContainsFunc(c.peers, func(peer cachedPeer) bool { return peer.key == added.key }) {
		c.peers = append(c.peers, added)
	}
}

func (c *cacheContent) encode() []byte {
	encoded := slices.Concat([]byte(peerCacheMagic), []byte{peerCacheVersion}, c.clusterID[:])
	encoded = wire.AppendUint(encoded, c.listedVersion)
	encoded = wire.AppendUint(encoded, c.voters.Version)
	encoded = c.voters.Keys.Append(encoded)
	encoded = c.relays.Append(encoded)
	encoded = c.removedSeeds.Append(encoded)
	encoded = voterchain.AppendLinks(encoded, c.links)
	encoded = wire.AppendUint(encoded, uint64(len(c.peers)))
	for _, peer := range c.peers {
		encoded = append(encoded, peer.key[:]...)
		encoded = wire.AppendBytes(encoded, peer.working)
		encoded = wire.AppendStrings(encoded, peer.advertised)
	}
	encoded = wire.AppendStrings(encoded, c.nodeNames)
	if len(c.successions) > 0 { // so a client of version 2 can share the file until it is of no use to that client
		encoded = c.successions.Append(encoded)
	}
	return encoded
}

// openCacheContent verifies the signature of owner, and decodes the rest. The magic is the signature's context.
func openCacheContent(data []byte, owner identity.Key) (*cacheContent, error) {
	bodyBytes := max(len(data)-ed25519.SignatureSize, 0)
	if !owner.Verify(data[:bodyBytes], data[bodyBytes:]) {
		return nil, fmt.Errorf("%w: the peer cache lacks the signature of key %s", wire.ErrMalformed, owner.ShortString())
	}
	return decodeCacheContent(data[:bodyBytes])
}

func decodeCacheContent(body []byte) (*cacheContent, error) {
	content, decoder := &cacheContent{}, wire.NewDecoder(body)
	magic, formatVersion := decoder.ReadRaw(uint64(len(peerCacheMagic))), decoder.ReadUint8()
	if string(magic) != peerCacheMagic || formatVersion != peerCacheVersion {
		decoder.Failf("the header is %q version %d, expected %q version %d",
			magic, formatVersion, peerCacheMagic, peerCacheVersion)
	}
	decoder.ReadFixed(content.clusterID[:])
	content.listedVersion = decoder.ReadUint()
	content.voters = voterchain.VoterList{Version: decoder.ReadUint(), Keys: voterchain.ReadKeys(decoder)}
	content.relays = voterchain.ReadKeys(decoder)
	content.removedSeeds = voterchain.ReadKeys(decoder)
	content.links = voterchain.ReadLinks(decoder)
	for range decoder.ReadCount(minCachedPeerBytes) {
		var peer cachedPeer
		decoder.ReadFixed(peer.key[:])
		peer.working = decoder.ReadString()
		peer.advertised = decoder.ReadStrings()
		content.peers = append(content.peers, peer)
	}
	content.nodeNames = decoder.ReadStrings()
	if decoder.Len() > 0 {
		content.successions = succession.ReadChain(decoder)
	}
	return content, decoder.Finish()
}

func (c *cacheContent) buildChain() voterchain.Chain {
	return voterchain.New(c.successions.GetClusterID(c.clusterID)).WithBase(c.voters).WithApplied(c.links...)
}

func (c *cacheContent) listFollowers() []cachedPeer {
	voters := c.buildChain().GetHead().Keys
	return slices.DeleteFunc(slices.Clone(c.peers), func(peer cachedPeer) bool {
		return voters.Contains(peer.key) || c.relays.Contains(peer.key)
	})
}

// ListCachedFollowers returns the followers with addresses in the newest member list that a client has had, in this
// run or an earlier one, and the version of that list. The transport does not admit them.
func (t *Transport) ListCachedFollowers() (followers []Seed, membersVersion uint64) {
	content, _ := t.cache.load() // New has logged the error
	if content == nil {
		return nil, 0
	}
	for _, peer := range content.listFollowers() {
		followers = append(followers, Seed{Key: peer.key, Role: membership.RoleFollower, Addresses: peer.list()})
	}
	return followers, content.voters.Version
}

// ReadCachedSeeds returns the cluster, and its voters and relays, from the content of the PeerCache of owner.
func ReadCachedSeeds(data []byte, owner identity.Key) (clusterID identity.ClusterID, seeds []Seed, err error) {
	content, err := openCacheContent(data, owner)
	if err != nil {
		return clusterID, nil, err
	}
	for _, key := range slices.Concat(content.buildChain().GetHead().Keys, content.relays) {
		seed := Seed{Key: key, Role: membership.RoleVoter}
		if content.relays.Contains(key) {
			seed.Role = membership.RoleRelay
		}
		for _, peer := range content.peers {
			if peer.key == key {
				seed.Addresses = peer.list()
			}
		}
		seeds = append(seeds, seed)
	}
	return content.clusterID, seeds, nil
}

// cacheKeeper loads and saves the PeerCache. It holds the content that neither the chain nor the member list has.
type cacheKeeper struct {
	*endpoint
	seedSearch *seedSearch
	removal    *removalDetector

	knownRelays    voterchain.Keys // of the same member list as the chain's base
	knownAddresses map[identity.Key]knownAddresses
	nodeNames      []string // see RememberNodeName; replaced, never modified
	changed        chan struct{}
}

// load returns nil if the cache is absent, or belongs to another cluster, as after a restore.
func (c *cacheKeeper) load() (*cacheContent, error) {
	data, err := c.config.PeerCache.Load()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	content, err := openCacheContent(data, c.self)
	for _, former := range c.config.PrivateKey.GetFormerKeys() {
		if inherited, formerErr := openCacheContent(data, former); err != nil && formerErr == nil {
			// With the version of the former key, a peer that has not seen the rotation would report a removal.
			content, err = inherited, nil
			content.listedVersion = 0
		}
	}
	if err != nil || content.clusterID != c.config.ClusterID {
		return nil, err
	}
	return content, nil
}

// restore runs in New. Without a cache the seeds and the links still lead to the voters.
func (c *cacheKeeper) restore() {
	content, err := c.load()
	if err != nil {
		c.logger.Warn("ignoring the peer cache", "error", err)
	}
	if content == nil {
		return
	}
	c.nodeNames = content.nodeNames
	for _, peer := range content.peers {
		c.knownAddresses[peer.key] = peer.knownAddresses
	}
	if c.hasRole(membership.RoleClient) && len(c.GetSuccessions()) == 0 {
		c.adoptedSuccessions.Store(&content.successions)
	}
	if content.successions.GetClusterID(content.clusterID) != c.GetClusterID() {
		return // only the addresses remain valid in a successor
	}
	c.chain.Store(newChainState(content.buildChain()))
	c.knownRelays, c.seedSearch.removedSeeds = content.relays, content.removedSeeds
	c.removal.listedVersion = content.listedVersion
}

func (c *cacheKeeper) getContent() *cacheContent {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chain := c.getChain()
	content := &cacheContent{
		clusterID: c.config.ClusterID, listedVersion: c.removal.listedVersion,
		voters: chain.GetBase(), relays: c.knownRelays, removedSeeds: c.seedSearch.removedSeeds, links: chain.GetLinks(),
		nodeNames: c.nodeNames, successions: c.GetSuccessions(),
	}
	for _, key := range slices.Concat(c.voters, c.relays) {
		if addresses, isKnown := c.knownAddresses[key]; isKnown {
			content.peers = append(content.peers, cachedPeer{key: key, knownAddresses: addresses})
		}
	}
	content.hasFollowers = c.hasRole(membership.RoleClient) && c.members != nil &&
		c.members.Version() == content.voters.Version
	if !content.hasFollowers {
		return content
	}
	followers := slices.DeleteFunc(c.members.FilterByRole(membership.RoleFollower), func(member *membership.Member) bool {
		return len(member.Addresses) == 0
	})
	for _, follower := range followers[:min(len(followers), maxCachedFollowers)] {
		content.addPeer(cachedPeer{key: follower.Key, knownAddresses: knownAddresses{advertised: follower.Addresses}})
	}
	return content
}

// runWriter saves each change, and the last one during Close.
func (c *cacheKeeper) runWriter() {
	var saved []byte
	hasWarned := false
	for isClosing := false; !isClosing; {
		select {
		case <-c.changed:
		case <-c.ctx.Done():
			isClosing = true
		}
		content := c.getContent()
		encoded := content.encode()
		if bytes.Equal(encoded, saved) {
			continue
		}
		err := c.save(content)
		if err == nil {
			saved = encoded
		} else if !hasWarned {
			hasWarned = true
			c.logger.Warn("cannot save the peer cache, so the next start depends on the seeds", "error", err)
		}
	}
}

func (c *cacheKeeper) save(content *cacheContent) error {
	version := content.buildChain().GetHead().Version
	if version == 0 {
		return nil
	}
	// Clients that share a key share its cache, and another may have saved a newer list. A damaged cache is replaced.
	if stored, _ := c.load(); stored != nil {
		content.nodeNames = mergeNames(stored.nodeNames, content.nodeNames...)
		if c.hasRole(membership.RoleClient) && !content.hasFollowers && stored.voters.Version >= content.voters.Version {
			for _, follower := range stored.listFollowers() {
				content.addPeer(follower)
			}
		}
		if stored.buildChain().GetHead().Version > version || bytes.Equal(stored.encode(), content.encode()) {
			return nil
		}
	}
	encoded := content.encode()
	return c.config.PeerCache.Save(append(encoded, c.config.PrivateKey.Sign(encoded)...))
}

// RememberNodeName records that name, which a client is configured with, has been that of a voter or follower.
// A later run can then tell the removal of that node from a typing error.
func (t *Transport) RememberNodeName(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cache.nodeNames = mergeNames(t.cache.nodeNames, name)
	syncutil.Notify(t.cache.changed)
}

// RemembersNodeName reports whether this run or an earlier one has passed name to RememberNodeName.
func (t *Transport) RemembersNodeName(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Contains(t.cache.nodeNames, name)
}

// mergeNames returns the newest maxCachedNames of both lists, each once.
func mergeNames(older []string, newer ...string) []string {
	merged := slices.Clone(older)
	for _, name := range newer {
		if !slices.Contains(merged, name) {
			merged = append(merged, name)
		}
	}
	return merged[max(len(merged)-maxCachedNames, 0):]
}

func (c *cacheKeeper) rememberWorkingAddressLocked(key identity.Key, address string) {
	if addresses := c.knownAddresses[key]; c.isCoreLocked(key) && addresses.working != address {
		addresses.working = address
		c.knownAddresses[key] = addresses
		syncutil.Notify(c.changed)
	}
}

func (c *cacheKeeper) rememberRecordLocked(record *addressRecord) {
	addresses, isKnown := c.knownAddresses[record.key]
	if !c.isCoreLocked(record.key) || isKnown && slices.Equal(addresses.advertised, record.addresses) {
		return
	}
	hasMoved := len(addresses.advertised) > 0 && !slices.Contains(record.addresses, addresses.working)
	if hasMoved {
		addresses.working = ""
	}
	addresses.advertised = record.addresses
	c.knownAddresses[record.key] = addresses
	syncutil.Notify(c.changed)
}
