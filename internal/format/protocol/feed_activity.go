package protocol

// FeedActivity tells a client whether a leaf that lacks its earlier results is slow or offline. A leaf sends it
// in Response.Status of a local read, where earlier clients ignore it. They would reject a new field.
type FeedActivity string

// The activities.
const (
	FeedUnknown   FeedActivity = ""          // the feed is idle, or the leaf is of an earlier build
	FeedReceiving FeedActivity = "receiving" // data is arriving, or waits to be applied
	FeedOffline   FeedActivity = "offline"   // the leaf has no upstream that is current
)
