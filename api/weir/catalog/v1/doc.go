// Package catalogv1 holds the generated messages in which the catalog is stored and sent. It is not for clients.
package catalogv1
