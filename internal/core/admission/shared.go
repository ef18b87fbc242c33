package admission

import (
	"sync"
	"time"
)

// Shared is a Controller that is safe for concurrent use. Its methods take batches, to acquire the mutex less often.
type Shared struct {
	mutex      sync.Mutex
	controller *Controller
}

// Decision holds the results of Controller.Admit.
type Decision struct {
	Reservation Reservation
	IsAdmitted  bool
}

// NewShared is NewController for a Shared.
func NewShared(budgetBytes int64) *Shared { return &Shared{controller: NewController(budgetBytes)} }

// Admit appends the decision on each of requests to decisions.
func (s *Shared) Admit(now time.Duration, decisions []Decision, requests ...Request) []Decision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range requests {
		reservation, isAdmitted := s.controller.Admit(now, &requests[index])
		decisions = append(decisions, Decision{Reservation: reservation, IsAdmitted: isAdmitted})
	}
	return decisions
}

// Release is Controller.Release for each of completions, and then Controller.Update.
func (s *Shared) Release(now time.Duration, wallClock int64, completions ...Completion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, completion := range completions {
		s.controller.Release(now, completion)
	}
	s.controller.Update(now, wallClock)
}

// SetPressure is Controller.SetPressure and Controller.Update. Regular calls keep the state of an idle node current.
func (s *Shared) SetPressure(now time.Duration, wallClock int64, pressure Pressure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.SetPressure(pressure)
	s.controller.Update(now, wallClock)
}

// LimitBytes is Controller.LimitBytes.
func (s *Shared) LimitBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.LimitBytes()
}

// State is Controller.State.
func (s *Shared) State() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.State()
}

// IsRefusing is Controller.IsRefusing.
func (s *Shared) IsRefusing(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controller.IsRefusing(now)
}
