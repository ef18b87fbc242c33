package catalog

import "slices"

// At cluster version 1, RightRead includes RightCursor. Format 1 therefore stores no cursor grant, and decoding it adds
// one for each read grant.

func removeCursorGrants(grants []Grant) []Grant {
	return slices.DeleteFunc(slices.Clone(grants), func(grant Grant) bool { return grant.Right == RightCursor })
}

// ConvertToVersion1Grants returns the grants that a token with the given ones has at cluster version 1.
func ConvertToVersion1Grants(grants []Grant) []Grant {
	converted := removeCursorGrants(grants)
	for _, grant := range grants {
		if grant.Right == RightRead {
			converted = append(converted, Grant{Right: RightCursor, Prefix: grant.Prefix})
		}
	}
	return converted
}
