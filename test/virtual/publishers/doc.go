// Package publishers tests entry nodes, and appends that rely on their idempotency keys, on whole clusters in virtual
// time. It counts connections and messages, so its bounds do not depend on the machine's speed.
package publishers
