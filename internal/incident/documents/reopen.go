package documents

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// Reopen takes up the documents of findings that another run wrote. It opens
// their sources and any more. All are then pending, and Finish checks them with the log that it returns.
// Unless more is Patient, a slow source is waited for only if the others lack the log, and what it may hold is left unread.
func Reopen(ctx context.Context, chain *trust.Chain, f *findings.Findings, more provenlog.Sources) (*Check, *provenlog.Log, error) {
	all := more
	all.Locations = slices.Concat(locationsBut(f, skippedURLs(chain, more.SkipMirrors)), more.Locations)
	copies := all.Open(ctx, chain)
	log := copies.Prove(f.Head, provenlog.Lost(chain.Records(0)...))
	if log == nil && !more.Patient {
		more.Patient = true
		return Reopen(ctx, chain, f, more)
	}
	sources := findingsOn(f, copies)
	var agreed []uint64
	for _, src := range sources {
		agreed = append(agreed, src.Agreed)
	}
	d := NewCheck(copies, func() []uint64 { return agreed }, f.Head.Size)
	for i, src := range sources { // the findings have a directory as it was typed
		d.names[i] = src.Name
	}
	f.DocumentsPending = true
	if log == nil {
		return nil, nil, errors.Join(ctx.Err(), fmt.Errorf("the sources no longer hold the %d entries whose documents are to be checked: name a copy with --source", f.Head.Size))
	}
	d.CheckAgain(f.Head.Size)
	return d, log, nil
}

// findingsOn returns what the findings say of each of the copies, which are opened anew.
// Their sources that are not among those are noted as unopened, since they may hold anything.
func findingsOn(f *findings.Findings, copies *provenlog.Copies) []findings.Source {
	sources := make([]findings.Source, len(copies.Opened))
	for i, src := range copies.Opened {
		sources[i].Name = src.Name()
	}
	for i, found := range f.Sources {
		name := found.Name
		if i < len(f.Locations) && !archive.IsURL(f.Locations[i]) { // directories come first in both
			name = f.Locations[i]
		}
		at := slices.IndexFunc(copies.Opened, func(src *provenlog.Source) bool { return src.Name() == name })
		if at >= 0 {
			sources[at] = found
		} else if found.Error == "" {
			copies.Unopened = append(copies.Unopened, provenlog.Failure{Name: name, Reason: "it could not be opened again"})
		}
	}
	return sources
}

// skippedURLs returns where the mirrors with these names are, or were in any earlier epoch.
func skippedURLs(chain *trust.Chain, names []string) (urls []string) {
	for _, e := range chain.Epochs() {
		for _, m := range e.Config.Mirrors.Members {
			if slices.Contains(names, m.Name) {
				urls = append(urls, m.URL)
			}
		}
	}
	return urls
}

// locationsBut returns the findings' sources without some. The run that wrote them may
// have read a mirror which this one skips.
func locationsBut(f *findings.Findings, skipped []string) []string {
	return slices.DeleteFunc(slices.Clone(f.Locations), func(location string) bool { return slices.Contains(skipped, location) })
}

// MissingOrUnread adds to the error of a reading that lacked an entry the sources that may yet hold it.
func (d *Check) MissingOrUnread(err error) error { return d.copies.MissingOrUnread(err) }
