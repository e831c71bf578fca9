//go:build !linux

package node

func growDescriptorTable(int64) {}
