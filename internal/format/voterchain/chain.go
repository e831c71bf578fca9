package voterchain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
)

const (
	// MaxLinks is the number of voter changes that a cluster remembers: 64 replacements.
	MaxLinks = 128
	// MaxSharedLinks includes the link that still collects signatures.
	MaxSharedLinks = MaxLinks + 1
)

// ErrConflict means that the voters of one list have signed two different successors.
var ErrConflict = errors.New("conflicting voter lists")

// Chain is what one process knows of the voters' history.
type Chain struct {
	clusterID identity.ClusterID
	// base is the voters of the newest member list that the process has held.
	base VoterList
	// links are complete and verified, in ascending order of version. Those up to base serve other processes.
	links []Link
	// pending is the last change that this process has applied, while its link is incomplete. Otherwise it is zero.
	pending Link
}

// Source says how far Extend may rely on the sender of links.
type Source struct {
	// IsTrusted is set for a sender from which the process would also take a member list.
	IsTrusted bool
	// Seeds are the configured voters. Until a list is known, the signature of one stands for its word.
	Seeds Keys
	// HasGap is the result of Summary.HasGapBefore for the sender. The links that it has dropped may lead from the
	// process's head to any earlier list, so a newer link from such a list shows no fork.
	HasGap bool
}

// New returns a chain that knows no list.
func New(clusterID identity.ClusterID) Chain { return Chain{clusterID: clusterID} }

// GetBase returns the newest list given to WithBase.
func (c Chain) GetBase() VoterList { return c.base }

// GetLinks returns the complete links, oldest first.
func (c Chain) GetLinks() []Link { return c.links }

// GetHead returns the newest known list.
func (c Chain) GetHead() VoterList {
	if last := c.GetLastLink(); last.Version > c.base.Version {
		return VoterList{Version: last.Version, Keys: last.Next}
	}
	return c.base
}

// GetLastLink returns the newest complete link, or the zero value.
func (c Chain) GetLastLink() Link {
	if len(c.links) == 0 {
		return Link{}
	}
	return c.links[len(c.links)-1]
}

// FindLink returns the complete link of the change that made version.
func (c Chain) FindLink(version uint64) (Link, bool) {
	index, isFound := c.searchLinks(version)
	if !isFound {
		return Link{}, false
	}
	return c.links[index], true
}

func (c Chain) searchLinks(version uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.links, version, func(link Link, version uint64) int {
		return cmp.Compare(link.Version, version)
	})
}

// WithBase records the voters of a member list from a trusted source, unless a newer one is recorded.
func (c Chain) WithBase(list VoterList) Chain {
	if list.Version > c.base.Version {
		c.base = list
		c.links = c.dropLostLinks(c.links)
	}
	return c
}

// WithApplied records links from the process's own disk, which replace any that differ.
func (c Chain) WithApplied(links ...Link) Chain {
	for _, link := range links {
		if held, isHeld := c.findChange(link); isHeld {
			link.signatures = slices.Clone(link.signatures)
			for index, signature := range held.signatures {
				if signature != nil {
					link.signatures[index] = signature
				}
			}
		}
		c = c.withLink(link)
	}
	c.links = c.dropLostLinks(c.links)
	return c
}

// findChange returns the complete or pending link of the same change as link.
func (c Chain) findChange(link Link) (Link, bool) {
	if c.pending.IsSameChange(link) {
		return c.pending, true
	}
	held, _ := c.FindLink(link.Version)
	return held, held.IsSameChange(link)
}

func (c Chain) withLink(link Link) Chain {
	if !link.IsComplete() {
		c.pending = link
		return c
	}
	if c.pending.IsSameChange(link) {
		c.pending = Link{}
	}
	index, isFound := c.searchLinks(link.Version)
	c.links = slices.Clone(c.links)
	if isFound {
		c.links[index] = link
	} else {
		c.links = slices.Insert(c.links, index, link)
	}
	c.links = c.links[max(len(c.links)-MaxLinks, 0):]
	return c
}

// Extend adds the links of offered, which is in ascending order, that follow from what c knows, and
// ignores the others. After an invalid signature or ErrConflict it returns c unchanged.
func (c Chain) Extend(offered []Link, source Source) (Chain, error) {
	extended := c
	for _, link := range c.dropLostLinks(offered) {
		var err error
		if extended, err = extended.addOffered(link, source); err != nil {
			return c, err
		}
	}
	extended.links = extended.dropLostLinks(extended.links)
	// Only the whole result shows this fork, because a later link may return to an earlier list.
	for index := 1; index < len(extended.links); index++ {
		earlier, later := extended.links[index-1], extended.links[index]
		_, isEarlierHeld := c.FindLink(earlier.Version)
		_, isLaterHeld := c.FindLink(later.Version)
		isAcrossGap := source.HasGap && isEarlierHeld
		if earlier.Previous.Equal(later.Previous) && (!isEarlierHeld || !isLaterHeld) && !isAcrossGap {
			return c, newConflictError(later)
		}
	}
	return extended, nil
}

func (c Chain) addOffered(link Link, source Source) (Chain, error) {
	if held, isHeld := c.findChange(link); isHeld {
		merged, err := held.addSignatures(c.clusterID, link)
		if err != nil {
			return c, err
		}
		return c.withLink(merged), nil
	}
	relation := c.relateLink(link, source)
	if relation == relationUnknown || !link.IsComplete() {
		return c, nil
	}
	if err := link.verify(c.clusterID); err != nil {
		return c, err
	}
	if relation == relationContradicts {
		return c, newConflictError(link)
	}
	return c.withLink(link), nil
}

// relation is how a link that a chain lacks relates to it, if the link's signatures are valid.
type relation uint8

const (
	relationUnknown relation = iota
	relationFollows
	relationContradicts
)

func (c Chain) relateLink(link Link, source Source) relation {
	head := c.GetHead()
	index, isVersionTaken := c.searchLinks(link.Version)
	isNewer := link.Version > head.Version
	switch {
	case head.Version == 0:
		if source.IsTrusted || link.countSigners(source.Seeds) > 0 {
			return relationFollows
		}
	case isNewer && link.Previous.Equal(head.Keys):
		return relationFollows
	case isNewer || isVersionTaken || link.Version == c.pending.Version:
		// Anyone can sign for a list of their own, so only the voters of a known list can cause a conflict.
		isAfterGap := isNewer && source.HasGap
		if c.hasList(link.Previous) && !isAfterGap {
			return relationContradicts
		}
		// A change at cluster version 1 has no link, and a sender keeps only MaxLinks.
		// Half of the known voters can bridge either gap.
		if isNewer && link.isSignedByHalf(head.Keys) {
			return relationFollows
		}
	case source.IsTrusted || index > 0 && link.Previous.Equal(c.links[index-1].Next):
		// The link is history, which admits no key.
		return relationFollows
	}
	return relationUnknown
}

func (c Chain) hasList(keys Keys) bool {
	return keys.Equal(c.base.Keys) || slices.ContainsFunc(c.links, func(link Link) bool {
		return keys.Equal(link.Previous) || keys.Equal(link.Next)
	})
}

func newConflictError(link Link) error {
	return fmt.Errorf("%w: the link to member list version %d belongs to another history of this cluster",
		ErrConflict, link.Version)
}

// FindRemoval returns the link that removed the voter key, unless a later list has it again.
func (c Chain) FindRemoval(key identity.Key) (Link, bool) {
	if c.GetHead().Keys.Contains(key) {
		return Link{}, false
	}
	for _, link := range slices.Backward(c.links) {
		if link.Previous.Contains(key) && !link.Next.Contains(key) {
			return link, true
		}
	}
	return Link{}, false
}

// ListRemovalProof returns the links that a removed voter needs in order to learn of its removal, or nil.
// They end with the first that shows that a majority of the remaining voters has applied it.
func (c Chain) ListRemovalProof(key identity.Key) []Link {
	removal, isRemoved := c.FindRemoval(key)
	if !isRemoved {
		return nil
	}
	index, _ := c.searchLinks(removal.Version)
	if isSignedByNextMajority(removal) {
		return c.links[:index+1]
	}
	return c.links[:min(index+2, len(c.links))]
}

// IsRemovalComplete reports whether the voter key was removed, and no quorum can need it any more.
func (c Chain) IsRemovalComplete(key identity.Key) bool {
	removal, isRemoved := c.FindRemoval(key)
	// A later change was committed by a quorum of the list without key.
	return isRemoved && (isSignedByNextMajority(removal) || c.GetLastLink().Version > removal.Version)
}

func isSignedByNextMajority(link Link) bool { return link.countSigners(link.Next) > len(link.Next)/2 }
