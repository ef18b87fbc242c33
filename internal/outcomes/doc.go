// Package outcomes counts what became of appends, as their publishers saw it. A server cannot see an append that was
// late or never sent, so each Go client keeps a Counter and reports it to some node. That node adds the report to its
// Window, beside the appends of clients that do not report. The cluster's status merges the windows of all nodes.
//
// Those reports arrive in bursts, and a short-lived client may send none. So the rate of acknowledged appends comes from
// the leaders instead, which keep a RateMeter.
package outcomes
