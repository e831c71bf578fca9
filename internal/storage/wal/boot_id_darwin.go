package wal

import "golang.org/x/sys/unix"

// readBootID returns a string that changes at each boot, or "" if there is none.
func readBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
