package transport

// GetListedVersion returns the newest version of the member list that is known to have this process's key, or 0.
func (t *Transport) GetListedVersion() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.removal.listedVersion
}
