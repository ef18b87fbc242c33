package budget

// Threshold is the policy by which holders divide a budget: each may hold at most this multiple of the bytes that are
// still free (a dynamic threshold, as in the shared buffer of a network switch). Nothing is reserved, the largest
// holders are refused first, and a lone holder gets Threshold/(Threshold+1) of the budget.
type Threshold float64

// ComputeLimit returns what one holder may hold while free units of the budget are unused. free may be negative.
func (t Threshold) ComputeLimit(free int64) int64 { return int64(float64(t) * float64(max(free, 0))) }
