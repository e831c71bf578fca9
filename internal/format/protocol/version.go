package protocol

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/version"
)

// A version 1 decoder refuses any field that it does not know. So the encoders take the version of the
// reader and omit the newer fields that only add information. A request that depends on a newer
// field or kind must not be sent at all: GetMinVersion reports those.

// GetMinVersion returns the lowest version of a node that can execute the request.
func (r *Request) GetMinVersion() version.Protocol {
	if r.GetMinClusterVersion() > version.V1 || r.ID.IsOrdered || r.isForced() {
		return version.V2
	}
	return version.V1
}

// GetMinClusterVersion returns the lowest cluster version at which the request is executed.
func (r *Request) GetMinClusterVersion() version.Protocol {
	if r.Kind == KindClaim || IsSequenceName(r.ID.Name) || (r.Kind == KindTxn && r.TTL != 0) {
		return version.V2
	}
	if r.IsConditional || (r.Txn != nil && slices.ContainsFunc(r.Txn.Compares, isOfVersion2)) {
		return version.V2
	}
	return version.V1
}

func isOfVersion2(compare Compare) bool { return compare.Field >= FieldUnadoptedLease }

// GetMinVersion returns the lowest version of a node that can serve the watch.
func (r *WatchRequest) GetMinVersion() version.Protocol {
	if r.SinceUnixMillis != 0 || r.IsForMemberChanges() {
		return version.V2
	}
	return version.V1
}

// NewVersionError reports that a request needs the version required, and its node or cluster has only actual.
func NewVersionError(required, actual version.Protocol) *Error {
	return Errorf(CodeUnsupported, "the request needs protocol version %d, and the node or cluster has version %d; "+
		"finish upgrading the nodes", required, actual)
}
