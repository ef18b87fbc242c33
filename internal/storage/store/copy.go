package store

import "fmt"

// CopyExtent durably writes extent to the new store called name. read returns frames from a position on, which may pass the end.
func (d *Directory) CopyExtent(name Name, extent Extent, read func(from Position) (Chunk, error)) error {
	copied, err := d.Open(name, Extent{Start: extent.Start, End: extent.Start})
	if err != nil {
		return err
	}
	defer copied.Close()
	from := extent.Start
	for from.Byte < extent.End.Byte {
		chunk, err := read(from)
		if err == nil {
			frames := chunk.Frames[:min(uint64(len(chunk.Frames)), extent.End.Byte-from.Byte)]
			from, err = copied.Write(Chunk{Start: chunk.Start, Frames: frames})
		}
		if err != nil {
			return err
		}
	}
	if from != extent.End {
		return fmt.Errorf("%w: the frames of log=%d end at %+v, expected %+v", ErrDiverged, name.Log, from, extent.End)
	}
	return copied.Sync()
}
