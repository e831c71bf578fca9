//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func findBirthNanos(vfs.File) int64 { return 0 }
