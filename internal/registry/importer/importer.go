package importer

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"os"
	"regexp"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Result is an import, ready for the log.
type Result struct {
	// First is the hash of the first chunk, which the founding record signs.
	First entry.Hash
	// Chunks are the entries that follow the founding record. They may be read many times.
	Chunks iter.Seq[[]byte]
	Report *Report
	// LeftOut are the objects that a registry may have, and that Chunks lack although the files do not.
	LeftOut []LeftOut
	// Foreign are the objects of a later dump that Chunks lack because of their source.
	Foreign []Foreign
	// NamedSources are those of Options.OwnSources that have routes, domains or sets, in upper case.
	NamedSources []string
	// Whole means that every file shows where it ends, so an object that they lack was not merely cut off.
	Whole bool
}

// Load reads delegated-extended files and RPSL dumps, in any order, or one
// manifest that Result.Save wrote, which cannot be a later dump. If it refuses them for what they say, the
// error is a *Refusal, which holds the whole report.
func (o Options) Load(paths ...string) (*Result, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	defer memory.FrugalEarly()()
	l := newLoader(o)
	var err error
	if l.charset, err = parseCharset(o.Charset); err != nil {
		return nil, err
	}
	for _, path := range paths {
		saved, err := l.readFile(path)
		if err != nil {
			return nil, err
		}
		if saved != nil && o.Stored != nil {
			return nil, fmt.Errorf("%s is a finished manifest, which does not show what its dump lost or how old that was; give the files that it was made from", path)
		}
		if saved != nil && len(paths) > 1 {
			return nil, fmt.Errorf("%s is a finished manifest, and cannot be combined with other files", path)
		}
		if saved != nil && len(o.Omit) > 0 {
			return nil, fmt.Errorf("%s is a finished manifest, so --omit cannot change it; make it again from the source files", path)
		}
		if saved != nil && o.Custodian != (sig.PublicKey{}) && o.Custodian != saved.Custodian() {
			return nil, fmt.Errorf("%s is a finished manifest, so --custodian cannot change it; make it again from the source files", path)
		}
		if saved != nil {
			return saved, nil
		}
	}
	return l.finish()
}

// A loader gathers what the files say.
type loader struct {
	report   *Report
	holders  map[string]*holder // by upper-case id, as RPSL ignores case
	rows     []holding
	arrived  objectBlocks
	objects  []object // those that arrived, once every file is read
	store    *fieldStore
	orgs     []organisation
	routing  []routingObject
	sets     []setObject
	setLists []entry.Imported
	autNums  []autNum
	leftOut  []LeftOut
	// mayBeCut is set by an RPSL dump that does not show where it ends.
	mayBeCut bool
	dated    []*fileDates
	// ownSources are those of the routing objects that count, and foreign the objects that do not.
	ownSources map[string]bool
	foreign    []Foreign
	// mailboxes are the abuse contacts in objects of other classes, of which contactsRead had one.
	mailboxes    map[contactName]string
	contactsRead int
	lost         map[lossKey]*Loss

	options  Options
	charset  charset
	omitted  map[string]bool // the names in options.Omit that were met
	public   fields.Disclosure
	personal map[string][]Place // by field name
}

type holder struct {
	id       string
	identity entry.HolderID
	registry string // of the rows that name it
	fields   entry.Fields
	at       Place
}

type holding struct {
	number.Range
	holder *holder // nil for the pool
	at     Place
	row    entry.Fields // nil if an object made the holding
	// own has the holding's range, or that of several which it joins. around is the smallest object that contains a holding with none.
	own, around *object
	// issuer is the registry in the header of the row's file.
	issuer string
}

func newLoader(o Options) *loader {
	return &loader{
		report:  &Report{Findings: []Finding{}, Lost: []Loss{}, Public: []fields.PublicField{}, NotImported: map[string]int{}, Withheld: map[string]int{}},
		holders: map[string]*holder{}, mailboxes: map[contactName]string{}, lost: map[lossKey]*Loss{},
		ownSources: map[string]bool{},
		store:      newFieldStore(fieldRoom), options: o, omitted: map[string]bool{}, personal: map[string][]Place{},
	}
}

func (l *loader) holder(id string, at Place) *holder {
	h := l.holders[strings.ToUpper(id)]
	if h == nil {
		h = &holder{id: id, identity: entry.ImportedHolder(id), at: at}
		l.holders[strings.ToUpper(id)] = h
	}
	return h
}

// organisation returns the holder that an org attribute names, or nil.
func (l *loader) organisation(org string, paired map[string]*holder) *holder {
	return cmp.Or(paired[strings.ToUpper(org)], l.holders[strings.ToUpper(org)])
}

func (h *holder) String() string {
	if h == nil {
		return "the pool"
	}
	return h.id
}

// readFile returns a result only if the file is a saved manifest.
func (l *loader) readFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, err := uncompressed(file)
	if err != nil {
		return nil, err
	}
	if start, _ := in.Peek(len(manifestKind)); string(start) == manifestKind {
		return readManifest(path, in)
	}
	return nil, l.read(newLines(path, in))
}

var (
	delegatedHeader = regexp.MustCompile(`^\s*[0-9.]+\s*\|`)
	delegatedRow    = regexp.MustCompile(`^[^|:]*\|[^|]*\|\s*(?i:asn|ipv4|ipv6)\s*\|`)
)

// read tells a file's kind by its first line that says anything.
func (l *loader) read(in *lines) error {
	for in.next() {
		if in.unended && bytes.Count(in.text, []byte("\r")) > 1 {
			return fmt.Errorf("%s: its lines end in CR alone; save it with LF or CRLF", in.at.File)
		}
		if len(in.text) == 0 || in.comment() {
			l.readComment(in)
			continue
		}
		in.unread()
		switch {
		case delegatedHeader.Match(in.text):
			return l.readDelegated(in)
		case delegatedRow.Match(in.text):
			return fmt.Errorf("%s: this delegated file has lost its header line, without which it cannot be known to be complete; download it again", in.at)
		}
		if _, _, ok := cutAttribute(in.text); ok || isDeleted(in.text) {
			return l.readRPSL(in)
		}
		return fmt.Errorf("%s: this is neither a delegated-extended file (columns between |) nor an RPSL dump (name: value lines), plain or gzipped; it starts %.60q",
			in.at, bytes.ToValidUTF8(in.text, []byte("?")))
	}
	if err := in.err(); err != nil {
		return err
	}
	return fmt.Errorf("%s holds no data; download it again", in.at.File)
}
