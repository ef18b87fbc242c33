package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteSize is a byte count that can be a flag's value. It accepts 1024, 64MB and 64 MiB.
type ByteSize int64

// Binary size units.
const (
	KiB ByteSize = 1 << 10
	MiB ByteSize = 1 << 20
	GiB ByteSize = 1 << 30
)

var fractionalBytesPattern = regexp.MustCompile(`\.\d*\s*[Bb]?\s*$`)

// Set parses text as a size.
func (s *ByteSize) Set(text string) error {
	// ParseBytes drops commas, so it would read "1,5GB" as 15GB.
	if strings.Contains(text, ",") {
		return fmt.Errorf("the comma in size %q is ambiguous: write 1.5GB or 1500MB", text)
	}
	// ParseBytes would read "1.000" as 1, and "0.5" as 0, which often means no limit.
	if fractionalBytesPattern.MatchString(text) {
		return fmt.Errorf("size %q has a decimal point and no unit above bytes: write 1500 or 1.5GB", text)
	}
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 1024, 64MB or 64MiB", text)
	}
	*s = ByteSize(byteCount)
	return nil
}

// String formats the size without rounding, so that Set restores the same value.
func (s ByteSize) String() string {
	switch {
	case s == 0:
		return "0"
	case s%GiB == 0:
		return fmt.Sprintf("%dGiB", s/GiB)
	case s%MiB == 0:
		return fmt.Sprintf("%dMiB", s/MiB)
	case s%KiB == 0:
		return fmt.Sprintf("%dKiB", s/KiB)
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type names the value's type in usage text.
func (*ByteSize) Type() string { return "size" }
