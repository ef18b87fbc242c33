// Package objectstore runs the conformance and fault tests of internal/storage/objectstore against SeaweedFS on
// loopback. They need the build tag "acceptance" and weed in PATH, which .ci/install-tools installs from conda-forge.
package objectstore
