package membership

import "errors"

var errInvalidName = errors.New(
	"name must have 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit")

// ValidateName fails unless a member can have name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return errInvalidName
	}
	return nil
}
