// Package acceptance tests what users receive besides the server: the status page in Chromium, the examples,
// Kafka clients, the alert rules, the release packages, `go install`, and a rolling upgrade from the first release.
//
// Its tests need programs other than Go, so they run only with the build tag "acceptance". They expect bash,
// chromium, curl, dpkg-deb, git, java, jq, kcat, mvn, npm, promtool and python3 with pip in PATH; .ci/install-tools
// installs them on Debian.
package acceptance
