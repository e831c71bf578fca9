package protocol

import "bytes"

// IsForWholeLog reports whether the watch selects the puts and appended events of every key.
func (r *WatchRequest) IsForWholeLog() bool {
	return string(r.Key) == "\x00" && r.GetUpperBound() == nil && r.IncludeEvents && !r.OmitPuts && r.Filter.IsZero()
}

// NeedsVersion3 reports whether a node of protocol version 2 cannot decode the request.
func (r *WatchRequest) NeedsVersion3() bool { return !r.Filter.IsZero() || r.ClaimPrefix != "" }

// Overlaps reports whether a key is in both ranges.
func (r KeyRange) Overlaps(other KeyRange) bool {
	if bytes.Compare(r.Key, other.Key) < 0 {
		return r.Contains(other.Key) && other.Contains(other.Key)
	}
	return other.Contains(r.Key) && r.Contains(r.Key)
}
