package transport

import "github.com/delvane/peerlog/internal/format/voterchain"

// ListVoterLinks returns the complete links that this process knows, oldest first. The caller must not modify them.
func (t *Transport) ListVoterLinks() []voterchain.Link { return t.getChain().GetLinks() }
