package engine

import "github.com/saltmarsh/weir/internal/ids"

// FindUnevictableByte returns the start of the first local segment of log id that is open or passes uploadedByte, or else the end of
// its store. It blocks on disk.
func (e *Engine) FindUnevictableByte(id ids.LogID, uploadedByte uint64) (streamByte uint64, err error) {
	err = e.readView(id, func(v *view) (err error) {
		streamByte, err = v.store.FindUnevictableByte(uploadedByte)
		streamByte = max(streamByte, v.extent.Start.Byte)
		return err
	})
	return streamByte, err
}
