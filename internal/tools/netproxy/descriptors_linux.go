package netproxy

import (
	"os"

	"golang.org/x/sys/unix"
)

// reservedDescriptorCount covers a fleet of 240 nodes and as many clients.
const reservedDescriptorCount = 1 << 15

// growDescriptorTable takes the cost of growth before there is traffic. Linux waits
// for an RCU grace period at each doubling, and Go calls socket(2) without releasing
// its processor, so a burst of dials could otherwise stall every proxied connection.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	file, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer file.Close()
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptorCount))-1); err == nil {
		_ = unix.Close(duplicate)
	}
}
