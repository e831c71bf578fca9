package store

// DecodeStagedPosition returns the position that the staged chunks of an Import.Cursor
// reflect, or the zero value if there are none.
func DecodeStagedPosition(encodedCursor []byte) (Position, error) {
	receiver, err := decodeCursor(encodedCursor)
	if err != nil || receiver.progress.chunkCount == 0 {
		return Position{}, err
	}
	return receiver.progress.state.Position, nil
}
