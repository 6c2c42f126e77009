package statefile

import (
	"os"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/state"
)

// A Draft is a state file that is begun in the background before its final state is known, so that
// little is left to write once it is. Its methods are for one goroutine at a time.
type Draft struct {
	file    *File
	writing parallel.Queue
	// preview is being written, and is not settled yet. previewed says that all of it was written.
	preview   *state.Preview
	previewed bool
}

// NewDraft returns a draft at path, which has no file until it is given a state. See [File.Uncached].
func NewDraft(path string, uncached bool) *Draft {
	return &Draft{file: &File{path: path, Uncached: uncached}}
}

// Preview starts the file afresh, with a state whose trie is still being built.
func (d *Draft) Preview(p *state.Preview) {
	d.abandonPreview()
	d.preview = p
	d.writing.Add(func() { d.previewed = d.file.writeWhole(p.WriteSnapshot) == nil })
}

func (d *Draft) abandonPreview() {
	if d.preview != nil {
		d.preview.Abandon()
		d.preview = nil
	}
}

// Prepare starts bringing the file up to s. The function that it returns waits for that, and says why it failed.
func (d *Draft) Prepare(s *state.State) (wait func() error) {
	settled := d.preview != nil && d.preview.Settle(s)
	d.preview = nil
	var err error
	written := d.writing.Add(func() {
		if settled && d.previewed {
			d.file.unsaved = state.NewPatch(s)
		}
		err = d.file.Append(s)
	})
	return func() error {
		written()
		return err
	}
}

// Finish durably makes s the state of a file at path, which is on the draft's file system.
func (d *Draft) Finish(s *state.State, path string) error {
	defer d.Drop()
	if err := d.Prepare(s)(); err != nil {
		return err
	}
	return durable.Rename(d.file.path, path)
}

// Drop returns once nothing is left of the draft, on disk or in memory. It can then be begun again.
func (d *Draft) Drop() {
	d.abandonPreview()
	d.writing.Wait()
	d.file.unsaved = nil
	_ = os.Remove(d.file.path) // usually it was finished, or never begun
}
