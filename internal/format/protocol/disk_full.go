package protocol

import "strings"

// A refusal for disk space has CodeQuotaExceeded, because clients of version 2 know no other code for it.
// Leaders of version 2 begin its message in the same way.
const diskFullPrefix = "the disk of voter "

// NewDiskFullError returns the refusal of a write for which no majority has room. voterName has too little.
func NewDiskFullError(voterName string) *Error {
	return Errorf(CodeQuotaExceeded, diskFullPrefix+"%q is nearly full, and no majority of voters has room; "+
		"puts and appends are refused until the disks grow, keys are deleted, "+
		"or `peerlog retention set` shortens the log", voterName)
}

// IsDiskFull reports whether e is from NewDiskFullError.
func (e *Error) IsDiskFull() bool {
	return e.Code == CodeQuotaExceeded && strings.HasPrefix(e.Message, diskFullPrefix)
}
