package main

import (
	"errors"
	"math/big"
	"strings"

	"github.com/spf13/pflag"
)

// decimalValue is the value of an integer flag. On its own, pflag reads 020 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(strings.ReplaceAll(text, "_", ""), 10)
	if !isValid {
		return errors.New("expected decimal digits")
	}
	return v.Value.Set(number.String())
}

// requireDecimal makes flag read base 10 if it is an integer.
func requireDecimal(flag *pflag.Flag) {
	if valueType := flag.Value.Type(); valueType == "uint64" || valueType == "int" {
		flag.Value = decimalValue{flag.Value}
	}
}
