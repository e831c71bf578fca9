package protocol

// IsForWholeLog reports whether the watch selects the puts and appended events of every key.
func (r *WatchRequest) IsForWholeLog() bool {
	return string(r.Key) == "\x00" && r.GetUpperBound() == nil && r.IncludeEvents && !r.OmitPuts
}
