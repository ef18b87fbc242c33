package admission

// State is the mode of a Controller.
type State uint8

const (
	// Startup means that the capacity is unknown. The limit triples with each commit delay, as in TCP's slow start.
	Startup State = iota
	// Steady allows a long queue, so that a stall or a burst causes no refusal.
	Steady
	// Overloaded means that this queue has filled. It is kept short until nothing is refused for a while.
	Overloaded
	// Probing drains the queue of an overloaded node, to measure the commit delay without it.
	Probing
	// StateCount is the number of states.
	StateCount
)

// String returns the state's label in metrics.
func (s State) String() string {
	return [StateCount]string{"startup", "steady", "overloaded", "probing"}[s]
}

// IsOverloaded reports whether the node refuses appends because its commits are queueing.
func (s State) IsOverloaded() bool { return s == Overloaded || s == Probing }
