package chaos

import (
	"fmt"

	"github.com/prometheus/procfs"

	"github.com/delvane/peerlog/internal/format/membership"
)

// memoryBound limits the memory of a node under heavy use.
type memoryBound struct {
	// residentBytes bounds the peak of the resident memory.
	residentBytes uint64
	// mappedBytes is the kernel's limit on the writable mappings, beyond which the node crashes. They also
	// include the pages that the node has returned or has never used.
	mappedBytes uint64
}

func getMemoryBound(role membership.Role) memoryBound {
	if role == membership.RoleLeaf {
		return memoryBound{residentBytes: 100_000_000, mappedBytes: 320_000_000}
	}
	// The default memory_bytes is for 15 million keys, so about half of it must suffice here.
	return memoryBound{residentBytes: 2 << 30, mappedBytes: 4_000_000_000}
}

// startCappedCluster is StartCluster with a limit on the memory of each replica, which the kernel enforces.
func (r *Run) startCappedCluster(options ClusterOptions) {
	restoreStacks, err := shrinkThreadStacks()
	r.Must(err)
	defer func() { r.Must(restoreStacks()) }()
	r.StartCluster(options)
	for _, n := range r.GetReplicas() {
		r.Must(limitMappedBytes(n.PID(), getMemoryBound(n.Role).mappedBytes))
	}
}

func (r *Run) checkPeakMemory() {
	for _, n := range r.GetReplicas() {
		r.Must(n.CheckNotCrashed())
		process, err := procfs.NewProc(n.PID())
		r.Must(err)
		status, err := process.NewStatus()
		r.Must(err)
		if maxBytes := getMemoryBound(n.Role).residentBytes; status.VmHWM > maxBytes {
			r.Failf("memory", "%s reached %d bytes of resident memory, above %d", n.Name, status.VmHWM, maxBytes)
		}
		figure := fmt.Sprintf("%d MB resident at the peak, %d MB mapped", status.VmHWM/1e6, status.VmData/1e6)
		r.SetFigure("memory_of_"+n.Name, figure)
	}
}
