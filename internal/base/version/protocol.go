package version

// Protocol numbers the generations of the wire formats and of the replicated state. A connection uses the
// highest one that both ends have. The cluster version is the highest one that all voters must have.
type Protocol uint8

// The protocol versions. The values are part of the wire and disk formats.
const (
	V1 Protocol = iota + 1
	V2
	V3
	V4

	// Current is the highest version of this build.
	Current = V4
	// OldestPeer is the lowest version of a running node or client that this build accepts. It reads the data of all.
	OldestPeer = V2
)
