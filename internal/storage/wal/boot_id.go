package wal

import "sync"

// GetBootID returns a string that is unique to the host and its current boot, or "" if there is none.
func GetBootID() string { return readCachedBootID() }

var readCachedBootID = sync.OnceValue(readBootID)
