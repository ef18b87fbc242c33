// Package bounds checks the promises of docs/guarantees.md whose bounds depend on the machine's speed. The scenarios of
// test/fault enforce those only at full size.
package bounds
