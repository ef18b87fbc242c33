// Package knob selects between experimental variants. It is temporary.
package knob

import (
	"os"
	"strconv"
)

// Get returns the integer in the environment variable "K"+name, or defaultValue.
func Get(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("K" + name)); err == nil {
		return value
	}
	return defaultValue
}
