package node

import "golang.org/x/sys/unix"

// growDescriptorTable makes the kernel's table of the process hold count descriptors, or as many as its limit allows.
// Linux otherwise doubles the table in the open or accept that finds it full, which blocks that call for an RCU grace
// period of 20 to 40 ms. The table never shrinks. See journal/write-stalls.md.
func growDescriptorTable(count int64) {
	limit, err := getDescriptorLimit()
	if err != nil {
		return // only the latency depends on this function
	}
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(count, limit)-1)); err == nil {
		_ = unix.Close(highest)
	}
}
