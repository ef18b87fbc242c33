// Package forcedrecovery carries out the recovery of a log that has lost its majority, once package admin has planned it.
//
// Coordinator finds and repairs the survivor's records, records the recovery in the catalog, and only then lets the
// survivor continue alone. DryRunTable keeps, on each node, what the operator has been shown.
package forcedrecovery
