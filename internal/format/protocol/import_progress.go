package protocol

// ImportProgressPrefix starts the default progress key of an import.
const ImportProgressPrefix = "peerlog-import/"
