// Package admission decides which appends a node accepts, before it spends any work on them. It is the only code of a
// node that refuses an append because of delay.
//
// # The rule
//
// The bytes that are admitted and not yet completed stay below a limit: the node's measured capacity times an allowed
// delay. By Little's law appends then wait for that delay, whichever of the CPU, the disks and the network is the
// bottleneck. The State selects the allowed delay:
//
//	Startup ──► Steady ──► Overloaded ◄──► Probing
//	              ▲            │
//	              └────────────┘
//
// Any state returns to Startup when appends time out and none commits, because the measurements are then obsolete.
//
// # Who is refused
//
// Within the limit, the logs that hold most are refused first. The logs are also ranked by what they offer, and
// the lowest ranks are admitted beyond the limit for as long as they hold a minor part of the admitted bytes. So is a
// token that holds less than an equal part of the limit.
//
// An append that has waited MaxQueueDelay for the node to read it is refused whatever the limit, and begins an overload.
//
// A Controller is pure, and not safe for concurrent use. journal/admission.md has the designs that lost.
package admission
