package wire

import "fmt"

// Decode decodes the whole of payload with read.
func Decode[T any](payload []byte, read func(*Decoder) T) (T, error) {
	decoder := NewDecoder(payload)
	message := read(decoder)
	if err := decoder.Finish(); err != nil {
		return message, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}
