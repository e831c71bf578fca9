package protocol

// FeedActivity tells a client of protocol version 2 whether a leaf that lacks its earlier results is slow or offline.
// Without it, such a client would accept an older state during a long transfer. A leaf sends it in Response.Status of
// a local read. Later clients ignore it, because they never exempt a leaf from their read floor.
type FeedActivity string

// The activities.
const (
	FeedUnknown   FeedActivity = ""          // the feed is idle, or the leaf is of an earlier build
	FeedReceiving FeedActivity = "receiving" // data is arriving, or waits to be applied
	FeedOffline   FeedActivity = "offline"   // the leaf has no upstream that is current
)
