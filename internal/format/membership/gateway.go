package membership

import "github.com/delvane/peerlog/internal/base/identity"

// MayBeGateway reports whether the member with the key gateway may pass on the requests of the member with the key
// leaf, and so act as that leaf. That takes a feed server which may itself write all that the leaf may. It holds
// every key, so it gains no access to any.
func (l *List) MayBeGateway(gateway, leaf identity.Key) bool {
	server, sender := l.FindByKey(gateway), l.FindByKey(leaf)
	if server == nil || sender == nil || !server.FeedServer || sender.Role != RoleLeaf || sender.IsInEveryList() {
		return false
	}
	granted := l.IndexWritePrefixes(server)
	for _, prefix := range sender.Write {
		if !granted.ContainsKey([]byte(prefix)) {
			return false
		}
	}
	return len(sender.Write) > 0
}
