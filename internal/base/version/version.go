// Package version names the running build and its protocol versions.
package version

import (
	"cmp"
	"runtime/debug"
	"sync"
)

// release is set by scripts/release.sh, through the linker.
var release string

// Get returns the release version, or else the module version that the Go toolchain recorded.
func Get() string { return readVersion() }

// readVersion is cached because every status report includes the version.
var readVersion = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return release
	}
	return cmp.Or(release, info.Main.Version)
})
