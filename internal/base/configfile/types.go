package configfile

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checkValue verifies that value, the generic decoding of key, suits the type target.
// It refuses what the TOML decoder would misread in silence: a number for an
// enumeration, and two keys that differ only in letter case. The decoder reports unknown keys.
func checkValue(key string, value any, target reflect.Type) error {
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	if unmarshaler, ok := reflect.TypeAssert[encoding.TextUnmarshaler](reflect.New(target)); ok {
		return checkText(key, value, unmarshaler)
	}
	var isValid bool
	var expected string
	switch target.Kind() {
	case reflect.Struct, reflect.Map:
		if table, ok := value.(map[string]any); ok {
			return checkTable(key, table, target)
		}
		expected = "a table"
	case reflect.Slice:
		if elements, ok := value.([]any); ok {
			return checkArray(key, elements, target.Elem())
		}
		expected = "an array in square brackets"
		if target.Elem().Kind() == reflect.Struct {
			expected = "an array of tables, each with a header in double square brackets"
		}
	case reflect.String:
		_, isValid = value.(string)
		expected = "a string in quotes"
	case reflect.Bool:
		_, isValid = value.(bool)
		expected = "true or false, without quotes"
	case reflect.Int, reflect.Int64, reflect.Uint64:
		_, isValid = value.(int64)
		expected = "an integer without quotes, unit or exponent, such as 400_000"
	default:
		return nil
	}
	if isValid {
		return nil
	}
	return newTypeError(key, value, expected)
}

func checkText(key string, value any, unmarshaler encoding.TextUnmarshaler) error {
	if _, isString := value.(string); isString {
		return nil
	}
	// The type's own error lists the forms that it accepts.
	if err := unmarshaler.UnmarshalText(fmt.Append(nil, value)); err != nil {
		return newTypeError(key, value, fmt.Sprint("a string: ", err))
	}
	return newTypeError(key, value, "a string in quotes")
}

func checkArray(key string, elements []any, elementType reflect.Type) error {
	for index, element := range elements {
		if err := checkValue(fmt.Sprint(key, ".", index), element, elementType); err != nil {
			return err
		}
	}
	return nil
}

func checkTable(key string, table map[string]any, target reflect.Type) error {
	spellings := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(table)) {
		fieldName, fieldType := findField(target, name)
		if fieldType == nil {
			continue
		}
		fieldKey := strings.TrimPrefix(key+"."+fieldName, ".")
		if other, isDuplicate := spellings[fieldName]; isDuplicate {
			return &KeyError{Key: fieldKey, Err: fmt.Errorf("the keys %q and %q are one setting; keep one", other, name)}
		}
		spellings[fieldName] = name
		if err := checkValue(fieldKey, table[name], fieldType); err != nil {
			return err
		}
	}
	return nil
}

// findField returns the key and the type that name has in target, a struct or a map. The type is nil if there is none.
func findField(target reflect.Type, name string) (string, reflect.Type) {
	if target.Kind() == reflect.Map {
		return name, target.Elem()
	}
	for _, field := range reflect.VisibleFields(target) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if key == "" && !field.Anonymous {
			key = strings.ToLower(field.Name)
		}
		if key == strings.ToLower(name) && key != "-" {
			return key, field.Type
		}
	}
	return "", nil
}

func newTypeError(key string, value any, expected string) error {
	var actual string
	switch value.(type) {
	case string:
		actual = fmt.Sprintf("the string %.80q", value)
	case int64, float64:
		actual = fmt.Sprint("the number ", value)
	case []any:
		actual = "an array"
	case map[string]any:
		actual = "a table"
	default:
		actual = fmt.Sprint(value)
	}
	return &KeyError{Key: key, Err: fmt.Errorf("key %q is %s, expected %s", key, actual, expected)}
}
