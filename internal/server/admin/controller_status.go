package admin

// addControllerFailure reports a controller that cannot commit. It follows addNode.
func (b *statusBuilder) addControllerFailure() {
	for _, status := range b.response.Nodes {
		if status.ControllerFailure != "" {
			b.addProblem(severityWarning, "controller", status.Node.Name, logList{},
				"repairs and moves wait, because the controller on %s has not changed the catalog %s",
				status.Node.Name, status.ControllerFailure)
		}
	}
}
