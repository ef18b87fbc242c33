package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/saltmarsh/weir/internal/core/admission"
)

// IsOverloaded reports whether the node has recently refused appends because commits were queueing.
func (n *Node) IsOverloaded() bool { return n.admission.State().IsOverloaded() }

func registerAdmissionMetrics(factory promauto.Factory, controller *admission.Shared) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "weir_admission_limit_bytes", Help: "Appends that the node admits before it has answered them.",
	}, func() float64 { return float64(controller.LimitBytes()) })
	for state := range admission.StateCount {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "weir_admission_state",
			Help:        "1 for the state that admission is in: startup, steady, overloaded or probing.",
			ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() float64 {
			if controller.State() == state {
				return 1
			}
			return 0
		})
	}
}
