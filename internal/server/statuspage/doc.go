// Package statuspage serves the read-only status page.
//
// The handler serves static files that hold no cluster data, so it needs no authentication. The page polls
// GET /v1/status, with a token if the cluster requires one, and keeps the history of its plots in the browser.
// It loads nothing from other origins, and writes text from the cluster only into text nodes.
//
// The scripts are JavaScript with JSDoc types, which test/acceptance checks with the TypeScript compiler in
// strict mode. They are embedded as written, so that `go install` needs no Node.js.
package statuspage
