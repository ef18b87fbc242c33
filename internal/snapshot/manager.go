package snapshot

import "github.com/saltmarsh/weir/internal/ids"

// Store is the node's *apply.Engine.
type Store any

// Manager serves and pulls snapshots. No method but Close blocks.
type Manager struct{}

func New(config Config) *Manager                              { return &Manager{} }
func (m *Manager) StartRecovery(request Request)              {}
func (m *Manager) CancelRecovery(log ids.LogID)               {}
func (m *Manager) Progress(log ids.LogID) (Progress, bool)    { return Progress{}, false }
func (m *Manager) ListProgress() []Progress                   { return nil }
func (m *Manager) Stats() Stats                               { return Stats{} }
func (m *Manager) Close()                                     {}
