package membership

import "slices"

// IsSeed reports whether generated config files and tokens name the member as a first contact.
func (m *Member) IsSeed() bool {
	switch m.Role {
	case RoleVoter:
		return !m.Learner
	case RoleRelay:
		return len(m.Addresses) > 0
	default: // a firewall may admit nothing else
		return m.FeedServer && slices.ContainsFunc(m.Addresses, IsWebSocketAddress)
	}
}
