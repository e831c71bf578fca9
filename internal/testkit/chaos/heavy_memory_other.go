//go:build !linux

package chaos

import "errors"

var errNeedsLinux = errors.New("a limit on a node's memory needs Linux")

func limitMappedBytes(int, uint64) error { return errNeedsLinux }

func shrinkThreadStacks() (restore func() error, err error) { return nil, errNeedsLinux }
