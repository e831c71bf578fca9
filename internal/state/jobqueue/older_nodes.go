package jobqueue

import (
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// An older node refuses what it does not know as an invalid argument. The version of the caller's link does not tell,
// because that node may be behind one that forwards. So these functions recognize the messages of the releases.

func isInvalidArgument(err error, message string) bool {
	return protocol.GetCode(err) == protocol.CodeInvalidArgument && strings.Contains(err.Error(), message)
}

// isRefusalOfClaimStep reports whether a node below version 4 has refused a request for which IsClaimStep holds.
func isRefusalOfClaimStep(err error) bool { return isInvalidArgument(err, "unknown fields") }

// convertRefusalOfVersion2 returns CodeUnsupported if a node of version 2 has refused request, and otherwise err.
func convertRefusalOfVersion2(request *protocol.Request, err error) error {
	isUnknown := isInvalidArgument(err, "request has the unknown kind") ||
		isInvalidArgument(err, "a conditional request must be a transaction") ||
		(isInvalidArgument(err, "a claim needs two prefixes") && len(request.Prefixes) == 3)
	if !isUnknown {
		return err
	}
	return protocol.Errorf(protocol.CodeUnsupported, "a node has protocol version 2; delays, dead letters and "+
		"a waiting claim with a request ID need version 3, so upgrade every node")
}
