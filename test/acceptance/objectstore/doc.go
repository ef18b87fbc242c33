// Package objectstore runs the tests of internal/storage/objectstore, and a restore of real nodes, against SeaweedFS on
// loopback. They need the build tag "acceptance" and weed in PATH, which .ci/install-tools installs from conda-forge.
package objectstore
