package provenlog

import (
	"errors"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/store/archive"
)

// readTails returns the entries that upkeeps kept in the given directories, and the
// locations to open as archives: the tails' documents, and all but those that hold a tail and no archive.
func (c *Copies) readTails() (tails []stitch.Source, archives []string) {
	for _, location := range c.Given.Locations {
		if archive.IsURL(location) {
			archives = append(archives, location)
			continue
		}
		kept, err := tail.Read(location)
		if errors.Is(err, tail.ErrUnread) || archive.IsAccessError(err) {
			c.Unopened = append(c.Unopened, Failure{location, err.Error()})
		}
		if kept != nil {
			source := stitch.NewSparse(location)
			source.AddEntries(kept.First, kept.Entries...)
			tails = append(tails, source)
			for _, note := range []string{kept.Witnessed, kept.Saved} {
				if signed, err := checkpoint.Parse([]byte(note)); err == nil {
					c.Notes = append(c.Notes, signed)
				}
			}
		}
		if documents := TailDocumentsDir(location); kept != nil && archive.Exists(documents) {
			archives = append(archives, documents)
		}
		if kept == nil || archive.Exists(location) {
			archives = append(archives, location)
		}
	}
	return tails, archives
}
