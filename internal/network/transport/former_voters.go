package transport

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// ListFormerVoters returns the keys that the known voter links have removed from the voters.
func (t *Transport) ListFormerVoters() (keys voterchain.Keys) {
	chain := t.getChain()
	for _, link := range chain.GetLinks() {
		keys = append(keys, link.Previous...)
	}
	slices.SortFunc(keys, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(keys), chain.GetHead().Keys.Contains)
}
