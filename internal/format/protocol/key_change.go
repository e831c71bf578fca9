package protocol

import "github.com/delvane/peerlog/internal/base/version"

// NewEarlyKeyChangeError refuses a new key for the client or leaf name at a clusterVersion below 3.
func NewEarlyKeyChangeError(name string, clusterVersion version.Protocol) *Error {
	return Errorf(CodeMembershipRefused, "at cluster version %d, a new key for %q could end its leases and apply its "+
		"retries again; finish upgrading the voters, or remove the member and add it again", clusterVersion, name)
}
