package wal

import "os"

// readBootID returns a string that changes at each boot, or "" if there is none.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
