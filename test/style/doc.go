// Package style checks the rules for statements that golangci-lint has no check for.
package style
