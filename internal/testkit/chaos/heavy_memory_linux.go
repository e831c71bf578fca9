package chaos

import "golang.org/x/sys/unix"

// limitMappedBytes sets RLIMIT_DATA, which covers the Go heap and the key index, and needs no privilege.
func limitMappedBytes(pid int, byteCount uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: byteCount, Max: byteCount}, nil)
}

// shrinkThreadStacks lowers RLIMIT_STACK for the processes that start before restore. With cgo, each thread maps a
// stack of that size, usually 8 MiB, of which it uses a few pages while RLIMIT_DATA counts all.
func shrinkThreadStacks() (restore func() error, err error) {
	const stackBytes = 256 << 10
	var original unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_STACK, &original); err != nil {
		return nil, err
	}
	restore = func() error { return unix.Setrlimit(unix.RLIMIT_STACK, &original) }
	return restore, unix.Setrlimit(unix.RLIMIT_STACK, &unix.Rlimit{Cur: stackBytes, Max: original.Max})
}
