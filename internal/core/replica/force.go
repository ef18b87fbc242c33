package replica

// ForceSoleVoter makes this replica the only voter of its log, which may lose committed entries; see
// raft.Raft.ForceSoleVoter.
func (r *Replica) ForceSoleVoter(minGeneration uint64) {
	r.core.ForceSoleVoter(r.host.Now(), minGeneration)
}
