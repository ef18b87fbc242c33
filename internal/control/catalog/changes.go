package catalog

import catalogv1 "github.com/saltmarsh/weir/api/weir/catalog/v1"

// EncodeChanges returns the disk form of the encoded deltas that lead from base to s.
func (s *State) EncodeChanges(base Position, deltas [][]byte) []byte {
	return encodeMessage(&catalogv1.Changes{
		ClusterId: s.ClusterID, ClusterVersion: uint32(s.ClusterVersion()),
		BaseHistoryId: base.HistoryID, BaseVersion: base.Version, Deltas: deltas,
	})
}

// ApplyChanges returns the state after the result of EncodeChanges, or s itself if s is not its base.
func (s *State) ApplyChanges(data []byte) (*State, error) {
	_, body, err := splitHeader(data)
	if err != nil {
		return nil, err
	}
	changes := &catalogv1.Changes{}
	if err := decodeMessage(body, changes); err != nil {
		return nil, err
	}
	base := Position{HistoryID: changes.BaseHistoryId, Version: changes.BaseVersion}
	if changes.ClusterId != s.ClusterID || base != s.Position() {
		return s, nil
	}
	return s.ApplyEncoded(changes.Deltas)
}

// ApplyEncoded is Apply for the results of Delta.Encode.
func (s *State) ApplyEncoded(encoded [][]byte) (*State, error) {
	deltas, err := DecodeDeltas(encoded)
	if err != nil {
		return nil, err
	}
	return s.Apply(deltas...), nil
}

// DecodeDeltas calls DecodeDelta for each of encoded.
func DecodeDeltas(encoded [][]byte) (deltas []*Delta, err error) {
	deltas = make([]*Delta, len(encoded))
	for index, data := range encoded {
		deltas[index], err = DecodeDelta(data)
		if err != nil {
			return nil, err
		}
	}
	return deltas, nil
}
