package node

const (
	// connectionBytes is about the memory of an idle connection.
	connectionBytes = 96 << 10
	// minReservedDescriptors covers the 256 files that the log keeps open, the store's files and the dials.
	minReservedDescriptors = 512
)

// socketLimits is the number of accepted connections that each listener may hold.
type socketLimits struct {
	peer, etcd, http int64
}

func computeSocketLimits(descriptorCount, memoryBytes int64) socketLimits {
	reservedCount := min(max(descriptorCount/8, minReservedDescriptors), descriptorCount/2)
	total := min(descriptorCount-reservedCount, memoryBytes/connectionBytes)
	return socketLimits{peer: total * 10 / 16, etcd: total * 5 / 16, http: min(total/16, 256)}
}

// omitEtcd gives the part of a listener that the node does not open to its peers.
func (l socketLimits) omitEtcd() socketLimits {
	return socketLimits{peer: l.peer + l.etcd, http: l.http}
}
