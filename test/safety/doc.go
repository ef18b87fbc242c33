// Package safety holds directed tests on real node processes. Each builds one state in which an acknowledged append
// could be lost, a wrong result returned or a resource exhausted, and checks that it is not.
//
// The tests build the weir command, unless WEIR_BINARY names an executable, such as that of an earlier release.
package safety
