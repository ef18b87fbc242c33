package catalog

import "unique"

// InternedString is a string that many logs share. It takes half the room of a string in each, and equal values are ==.
// The zero value is empty.
type InternedString struct{ handle unique.Handle[string] }

// InternString retains no reference to value.
func InternString(value string) InternedString {
	if value == "" {
		return InternedString{}
	}
	return InternedString{handle: unique.Make(value)}
}

// IsEmpty reports whether s is the zero value.
func (s InternedString) IsEmpty() bool { return s == InternedString{} }

func (s InternedString) String() string {
	if s.IsEmpty() {
		return ""
	}
	return s.handle.Value()
}
