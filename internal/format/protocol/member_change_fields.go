package protocol

// A KindChangeMembers uses three fields of its Request besides MemberChange, all of which version 2 decodes:
//
//   - Index is 0, or the HashMembers that the members of Update must still have.
//   - Name, if set, is the payload of the request ID instead of the change. A leader of version 2 uses both.
//   - IncludeKeys ends the leases of each key that Update replaces. A leader of version 2 always does that.

// EndsLeases reports whether a KindChangeMembers ends the leases of the keys that it replaces.
func (r *Request) EndsLeases() bool { return r.IncludeKeys }
