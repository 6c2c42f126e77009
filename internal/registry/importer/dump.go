package importer

import (
	"bytes"
	"cmp"
	"fmt"

	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/registry/rpsl"
)

const (
	// maxObject is the most text that one object may have.
	maxObject = 64 << 20
	// textAtOnce bounds the memory of the paragraphs that wait to be parsed.
	textAtOnce = 32 << 20
)

// A dumpReader cuts an RPSL dump into paragraphs, which it never changes once it has yielded them.
type dumpReader struct {
	*loader
	in         *lines
	open, last *paragraph
	// sourced says that each object so far has a source, and suspect that the last may have been cut.
	sourced, suspect bool
	// afterBlanks says that the line before looked empty, but had blanks.
	afterBlanks bool
	ended       bool
	err         error
}

// readRPSL parses the paragraphs on all cores, and adds them in order.
func (l *loader) readRPSL(in *lines) error {
	before, contactsBefore := l.report.Objects, l.contactsRead
	dates, withDates := l.newFileDates(), l.options.isFollowed()
	parseAll := func(some []*paragraph) ([]parsed, error) {
		all := make([]parsed, len(some))
		for i, p := range some {
			if all[i].paragraph = p; len(p.attrs) > 0 {
				all[i].parse(&l.options, withDates)
			}
		}
		return all, nil
	}
	addAll := func(some []parsed) error {
		for i := range some {
			if p := &some[i]; len(p.attrs) == 0 {
				l.addProviders(p.providers, p.at)
			} else {
				if withDates {
					dates.note(p)
				}
				l.addParagraph(p)
			}
		}
		return nil
	}
	r := &dumpReader{loader: l, in: in, open: new(paragraph), last: new(paragraph), sourced: true}
	for !r.ended && r.err == nil {
		_ = parallel.InOrder(r.someParagraphs, parseAll, addAll) // neither fails
	}
	if err := cmp.Or(r.err, r.checkWhole()); err != nil {
		return err
	}
	read := l.report.Objects.Read - before.Read
	other := l.report.Objects.OtherClasses - before.OtherClasses
	if read == other && l.contactsRead == contactsBefore {
		return fmt.Errorf("%s has no inetnum, inet6num, aut-num or organisation object, no route, domain or as-set, and no abuse contact, so it is not a dump that can be imported", in.at.File)
	}
	l.checkEnd(in, read, r.last)
	l.report.Files = append(l.report.Files, File{in.at.File, "rpsl", read})
	return nil
}

// someParagraphs yields the next ones, up to about textAtOnce.
func (r *dumpReader) someParagraphs(yield func(*paragraph) bool) {
	for text := 0; text < textAtOnce && !r.ended && r.err == nil; {
		var p *paragraph
		if r.ended = !r.in.next(); r.ended {
			p = r.endParagraph()
		} else {
			p, r.err = r.readLine()
			r.afterBlanks = len(r.in.text) == 0 && r.in.padded
		}
		if p != nil {
			if text += len(p.text) + len(p.providers); !yield(p) {
				return
			}
		}
	}
}

// readLine returns the paragraph that the current line completes, if any.
func (r *dumpReader) readLine() (ended *paragraph, _ error) {
	in, p := r.in, r.open
	if len(p.attrs) == 0 {
		p.at = in.at
	}
	if in.comment() {
		if providers, ok := bytes.CutPrefix(in.text, []byte(rpsl.ProvidersOf)); ok {
			return &paragraph{at: in.at, providers: string(providers)}, nil
		}
	} else if err := r.decodeLine(in); err != nil {
		return nil, err
	}
	switch {
	case len(in.text) == 0:
		ended = r.endParagraph()
		r.suspect = r.suspect && in.unended // a blank line shows that the object is whole
	case in.comment():
		r.readComment(in)
	case len(p.attrs) == 0 && string(in.text) == "EOF":
		in.atEnd = true
	case len(p.text) > maxObject:
		return nil, fmt.Errorf("%s: the object is longer than %d bytes", p.at, maxObject)
	case p.addLine(in.text):
		in.atEnd = false
	case r.afterBlanks && continues(in.text):
		return nil, fmt.Errorf("%s: this line continues a value, but the line before has only blanks, which ends the object; put a + at the start of that line", in.at)
	case in.unended:
		return nil, cmp.Or(in.err(), fmt.Errorf("%s: the file ends in the middle of a line, so it is truncated; download it again", in.at))
	default:
		r.report.add(in.at, Conflict, "%.60q is not an RPSL line, which is \"name: value\" or starts with a blank", in.text)
	}
	return ended, nil
}

// endParagraph returns nil if none is open.
func (r *dumpReader) endParagraph() *paragraph {
	if len(r.open.attrs) == 0 {
		return nil
	}
	p := *r.open
	p.text, p.attrs = append([]byte(nil), p.text...), append([]attribute(nil), p.attrs...)
	*r.open = paragraph{text: r.open.text[:0], attrs: r.open.attrs[:0]}
	// A dump has no count. But if each object has a source, the last should too.
	hasSource := p.has("source")
	r.suspect = r.sourced && len(r.last.attrs) > 0 && (!hasSource || r.in.unended && p.cutLike(r.last))
	r.sourced = r.sourced && hasSource
	p.madeUp, r.in.madeUp = r.in.madeUp, false
	r.last = &p
	return &p
}

// checkWhole looks for signs that a dump which was read to its end had been cut.
func (r *dumpReader) checkWhole() error {
	in := r.in
	if err := in.err(); err != nil {
		return err
	}
	if in.endPromised {
		return fmt.Errorf("%s: the dump lacks the last line that its head announces, %q, so it is truncated; download it again", in.at, rpsl.EndMark)
	}
	for _, mark := range []string{rpsl.EndMark, otherEndMark} {
		if !in.atEnd && bytes.HasSuffix(r.last.text, []byte(mark)) {
			return fmt.Errorf("%s: %q is joined to the last value; have the job write it on a line of its own", in.at, mark)
		}
	}
	if r.suspect {
		return fmt.Errorf("%s: the last object does not end as the others do, with its source, so the file is truncated; download it again, or add an empty line if it is whole", r.last.at)
	}
	return nil
}
