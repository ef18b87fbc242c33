// Package admin implements weir.v1.AdminService.
//
// It keeps no state. A change is a compare-and-swap on the catalog, after which the controller does any
// long work. A report asks every node concerned and needs only the local copy of the catalog, so status,
// describe and verify work while the catalog has no majority.
package admin
