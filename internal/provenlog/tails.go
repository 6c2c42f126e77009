package provenlog

import (
	"slices"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
)

// takeTails takes the directories of upkeeps out of Locations, and returns the
// entries that each kept. One whose tail is unreadable stays, to be reported as
// a source that does not open.
func (s *Sources) takeTails() (tails []stitch.Source) {
	s.Locations = slices.DeleteFunc(slices.Clone(s.Locations), func(location string) bool {
		if archive.IsURL(location) {
			return false
		}
		kept, err := tail.Read(location)
		if kept == nil || err != nil {
			return false
		}
		source := stitch.NewSparse(location)
		source.AddEntries(kept.First, kept.Entries...)
		tails = append(tails, source)
		return true
	})
	return tails
}
