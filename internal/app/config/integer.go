package config

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/pflag"
)

// decimalValue is an integer flag's value that accepts only base 10. pflag alone reads the offset 010 as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(strings.TrimSpace(text), 10)
	if !isValid {
		return fmt.Errorf("%q is not a decimal integer such as 1000", text)
	}
	return v.Value.Set(number.String())
}

// RequireDecimalIntegers makes every integer flag in flags read its value in base 10.
func RequireDecimalIntegers(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		}
	})
}
