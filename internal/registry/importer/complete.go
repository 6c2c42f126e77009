package importer

import (
	"bytes"
	"cmp"
	"regexp"

	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// RPSL has no count of objects and no end mark, so a dump that stops between two
// objects is well formed. This file looks for the other signs of one.

var producerError = regexp.MustCompile(`^[%#]+\s*(?i:error|fatal)\s*:`)

// readComment heeds what a comment says about whether its file is whole, and the other comments of an export.
func (l *loader) readComment(in *lines) {
	switch {
	case string(in.text) == rpsl.EndPromise:
		in.endPromised = true
	case string(in.text) == rpsl.EndMark:
		in.endPromised, in.atEnd = false, true
	case string(in.text) == otherEndMark:
		in.atEnd = true
	case string(in.text) == rpsl.MadeUp:
		in.madeUp = true
	case bytes.HasPrefix(in.text, []byte(rpsl.ProvidersOf)):
		l.addProviders(string(in.text[len(rpsl.ProvidersOf):]), in.at)
	case producerError.Match(in.text):
		l.lose(LossIncomplete, in.at, Note, "the program that wrote this file reported %.80q, so it may be incomplete", in.text)
	}
}

// otherEndMark ends the dumps of some other programs.
const otherEndMark = "# EOF"

// checkEnd asks about a dump that does not show where it ends, since only its producer knows whether that is all.
// A later dump can be followed by a whole one, so it is asked about only if the registry would lose an object.
func (l *loader) checkEnd(in *lines, objects int, last *paragraph) {
	if in.atEnd {
		return
	}
	l.mayBeCut = true
	if l.options.Stored == nil {
		l.lose(LossUnmarkedEnd, last.at, Note, "the dump stops after this object, the last of %d, and has no end mark, so it may have been cut", objects)
	}
}

// fullDump is how many held rows a dump must speak of to be taken for a dump of the
// whole registry. Fewer are a handful of objects that were added by hand.
const fullDump = 10

// checkDescribed tells of held rows that the dumps say nothing about.
func (l *loader) checkDescribed(holdings []holding) {
	if len(l.objects) == 0 {
		return
	}
	touched := map[*holding]bool{}
	var last *holding
	for i := range l.objects {
		if last != nil && last.Contains(l.objects[i].Range) {
			continue // as most do, since they are in order
		}
		// An object that is left out, such as one for the whole address space, describes nothing.
		if over := spans.Overlapping(holdings, l.objects[i].Range); len(over) > 0 && homeless(&l.objects[i], over) == "" {
			for j := range over {
				last = &over[j]
				touched[last] = true
			}
		}
	}
	var first *holding
	described, missing := 0, 0
	for i := range holdings {
		switch h := &holdings[i]; {
		case h.holder == nil:
		case touched[h]:
			described++
		case h.Span().Lo < rpsl.MaxAutNums || rpsl.Class(h.Family) != "aut-num": // a longer run is an as-block
			first = cmp.Or(first, h)
			missing++
		}
	}
	const message = "%d held rows, such as this one, have no object, and %d have, so a dump may be incomplete"
	if missing > 0 && described >= fullDump {
		l.lose(LossIncomplete, first.at, Note, message, missing, described)
	} else if missing > 0 {
		l.report.add(first.at, Note, message, missing, described)
	}
}
