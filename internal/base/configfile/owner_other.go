//go:build !unix

package configfile

import "os"

// copyOwner does nothing, because a new file inherits the access rules of its directory.
func copyOwner(*os.File, string) error { return nil }
