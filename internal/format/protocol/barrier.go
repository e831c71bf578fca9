package protocol

// IsBarrier reports whether r renews the lease 0, which never exists. The leader refuses that with CodeLeaseNotFound
// only once every write that it has given a time has committed. From version 4 on, it needs no grant and no entry.
func (r *Request) IsBarrier() bool {
	return r.Kind == KindRenewLease && r.Lease == 0 && r.ID == RequestID{}
}
