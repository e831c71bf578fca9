package membership

// IsSeed reports whether generated config files and tokens name the member as a first contact.
func (m *Member) IsSeed() bool {
	return m.Role == RoleVoter && !m.Learner || m.Role == RoleRelay && len(m.Addresses) > 0
}
