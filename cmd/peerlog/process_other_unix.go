//go:build unix && !linux

package main

import (
	"os"
	"syscall"
)

// These functions need Linux to have an effect.

func becomeSubreaper() bool                     { return false }
func setParentDeathSignal(*syscall.SysProcAttr) {}
func killDescendantsOnExit(int)                 {}
func setProcessName(string)                     {}

func getOwnExecutable() (string, error) { return os.Executable() }
