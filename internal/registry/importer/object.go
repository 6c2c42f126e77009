package importer

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// An object is an inetnum, inet6num or aut-num.
type object struct {
	number.Range
	at     Place
	stored storedFields
	source source
	// These spare most passes over the objects from reading their fields.
	hasOrg, hasLinks bool
}

// objectBlocks gathers objects without the copying of a slice that grows.
type objectBlocks [][]object

const blockSize = 1 << 10

func (b *objectBlocks) add(o object) {
	if n := len(*b); n == 0 || len((*b)[n-1]) == blockSize {
		*b = append(*b, make([]object, 0, blockSize))
	}
	last := &(*b)[len(*b)-1]
	*last = append(*last, o)
}

// join shares the work out, since most of it is the system's, which maps the pages.
func (b objectBlocks) join() []object {
	all, count := make([]object, len(b)*blockSize), 0
	parallel.InParts(len(b), runtime.GOMAXPROCS(0), func(_, from, to int) {
		for i := from; i < to; i++ {
			copy(all[i*blockSize:], b[i])
		}
	})
	for _, block := range b {
		count += len(block)
	}
	return all[:count]
}

func (l *loader) fieldsOf(o *object) entry.Fields { return l.store.get(o.stored) }

func (l *loader) setFields(o *object, fields entry.Fields) {
	o.stored, o.hasOrg, o.hasLinks = l.store.put(fields), false, false
	for name, _, rest := fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		o.hasOrg = o.hasOrg || string(name) == "org"
		o.hasLinks = o.hasLinks || slices.Contains(contactLinks, string(name))
	}
}

func (l *loader) orgOf(o *object) string {
	if !o.hasOrg {
		return ""
	}
	return get(l.fieldsOf(o), "org")
}

func (l *loader) statusOf(o *object) string { return get(l.fieldsOf(o), "status") }

type organisation struct {
	id     string
	fields entry.Fields
	at     Place
}

// otherClasses are the classes in registries' dumps that
// say nothing of who holds numbers.
var otherClasses = strings.Fields(`as-block as-set dictionary domain filter-set inet-rtr irt key-cert limerick
	mntner peering-set person poem poetic-form role route route6 route-set rtr-set`)

// importedClasses are the classes that say who holds numbers.
var importedClasses = []string{"inetnum", "inet6num", "aut-num", "organisation"}

// secondKey returns an attribute that starts another object, or "". Names such as
// "role" can be ordinary attributes too, so they count only after the closing source.
func (p *paragraph) secondKey() string {
	imported := slices.Contains(importedClasses, string(p.name(p.attrs[0])))
	routing := p.deleted || slices.Contains(routingClasses, string(p.name(p.attrs[0])))
	closed := false
	for _, a := range p.attrs[1:] {
		name := p.name(a)
		if slices.Contains(importedClasses, string(name)) || imported && closed && slices.Contains(otherClasses, string(name)) {
			return string(name)
		}
		if routing && slices.Contains(routingClasses, string(name)) {
			return string(name)
		}
		closed = closed || string(name) == "source"
	}
	return ""
}

// A parsed is all that can be told of a paragraph without the others.
type parsed struct {
	*paragraph
	class, key, second string
	date               time.Time
	source             source
	// The rest is only of the importedClasses.
	numbers number.Range
	// repeatsRow marks an organisation that an export made up.
	repeatsRow bool
	fields     entry.Fields
	// omitted are the fields that the options leave out.
	omitted []string
	err     error
}

func (p *parsed) parse(o *Options, withDate bool) {
	p.class, p.key, p.second = string(p.name(p.attrs[0])), rpsl.Uncomment(string(p.value(p.attrs[0]))), p.secondKey()
	if withDate {
		_, p.date = rpsl.Dates(p.lines("last-modified") + "\n" + p.lines("changed"))
		if slices.Contains(routingClasses, p.class) {
			p.source = sourceOf(p.paragraph)
		}
	}
	if !slices.Contains(importedClasses, p.class) {
		return
	}
	if p.class == "organisation" {
		p.err = CheckID(p.key)
	} else if p.numbers, p.err = number.Parse(p.key); p.err == nil && rpsl.Class(p.numbers.Family) != p.class {
		p.err = fmt.Errorf("%s is not the key of an %s", p.numbers, p.class)
	}
	if p.err != nil {
		return
	}
	p.source = sourceOf(p.paragraph)
	attrs := slices.Clone(p.attrs[1:])
	// Such an object adds nothing to its row but a source. A later dump keeps it whole, since that is compared with an export.
	if p.madeUp && o.Stored == nil {
		attrs = slices.DeleteFunc(attrs, func(a attribute) bool { return string(p.name(a)) == "source" })
		p.repeatsRow = p.class == "organisation" && len(attrs) == 0
	}
	if p.err = p.encode(attrs, o.Omit); p.err == nil && !p.isTooLong() {
		p.err = p.fields.Check()
	}
}

func (p *parsed) isTooLong() bool { return len(p.fields) > entry.MaxFieldValue }

// encode sets the fields. Repeats become lines of one field.
// A link to an abuse contact that is to be omitted stays until it has been followed.
func (p *parsed) encode(attrs []attribute, omit []string) error {
	slices.SortStableFunc(attrs, func(a, b attribute) int { return bytes.Compare(p.name(a), p.name(b)) })
	fields := make(entry.Fields, 0, len(p.text)-p.attrs[0].end+2*len(attrs))
	value := make([]byte, 0, 256)
	for i, a := range attrs {
		name := p.name(a)
		value = append(value, bytes.TrimSpace(p.value(a))...)
		if i+1 < len(attrs) && bytes.Equal(name, p.name(attrs[i+1])) {
			value = append(value, '\n')
			continue
		}
		if rpsl.Reserved(string(name)) || routes.IsField(string(name)) {
			return fmt.Errorf("the attribute %q has a name that the import itself fills in; rename it", name)
		}
		isKept := len(bytes.Trim(value, "\n")) > 0
		if isKept && slices.Contains(omit, string(name)) {
			p.omitted, isKept = append(p.omitted, string(name)), slices.Contains(contactLinks, string(name))
		}
		if isKept {
			fields = codec.AppendBytes(codec.AppendBytes(fields, name), value)
		}
		value = value[:0]
	}
	p.fields = fields
	return nil
}

func (l *loader) addParagraph(p *parsed) {
	l.report.Objects.Read++
	class, key := p.class, p.key
	if p.second != "" {
		l.report.add(p.at, Conflict, "the %s object has a second key, in its attribute %q; is an empty line missing before it?", class, p.second)
		return
	}
	if p.deleted {
		l.report.Objects.LeftOut++
		l.count(LossDeleted, "", p.at)
		return
	}
	if slices.Contains(importedClasses, class) {
		l.addImported(p)
		return
	}
	if slices.Contains(routingClasses, class) {
		if !slices.Contains(l.options.AcceptLoss, class) {
			l.addRouting(class, key, p.paragraph)
			return
		}
		l.leaveOut(routingKey(class, key, p.paragraph), "--accept-loss leaves out its class")
	}
	// Anything else would be the lost half of an object.
	if !slices.Contains(otherClasses, class) {
		l.report.add(p.at, Conflict, "%.40q is not a class of object; is there a stray empty line before it?", class)
	}
	l.report.Objects.OtherClasses++
	l.count(LossOtherClasses, class, p.at)
	if class == "role" || class == "person" || class == "irt" {
		l.addContact(class, key, p.paragraph)
	}
}

// addImported takes an object of one of the importedClasses.
func (l *loader) addImported(p *parsed) {
	if p.repeatsRow {
		l.report.Objects.Duplicates++
		return
	}
	for _, name := range p.omitted {
		l.omitsValue(name, p.at)
	}
	fields, err := p.fields, p.err
	if p.isTooLong() {
		fields = l.trim(fields.Map(), p.at)
		err = fields.Check()
	}
	switch {
	case err != nil:
		l.report.add(p.at, Conflict, "%v", err)
	case p.class == "organisation" && get(fields, entry.FieldHandle) != "" && !strings.EqualFold(get(fields, entry.FieldHandle), p.key):
		l.report.add(p.at, Conflict, "the attribute %q has a name that the import itself fills in; rename it", entry.FieldHandle)
	case p.class == "organisation":
		l.orgs = append(l.orgs, organisation{p.key, fields, p.at})
	default:
		o := object{Range: p.numbers, at: p.at, source: p.source}
		l.setFields(&o, fields)
		l.arrived.add(o)
		if r := p.numbers; r.Family == number.ASN && r.First == r.Last {
			said := p.autNum
			said.Range = r
			l.autNums = append(l.autNums, said)
		}
	}
}

// maxFields leaves room in an entry for a name and for a row's fields.
const maxFields = 48 << 10

// trim cuts the longest values until the fields fit a record. The routing
// policies of large networks do not.
func (l *loader) trim(values map[string]string, at Place) entry.Fields {
	for limit := entry.MaxFieldValue; ; limit /= 2 {
		kept := maps.Clone(values)
		for name, v := range kept {
			if len(v) > limit {
				if end := strings.LastIndexByte(v[:limit+1], '\n'); end > 0 {
					kept[name] = v[:end]
				} else if cut := strings.ToValidUTF8(v[:limit], ""); cut != "" {
					kept[name] = cut
				} else {
					delete(kept, name)
				}
			}
		}
		fields := entry.NewFields(kept)
		if len(fields) > maxFields {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(values)) {
			if len(kept[name]) < len(values[name]) {
				l.lose(LossLongFields, at, Note, "%s is too long for a record: only %d of its %d bytes fit", name, len(kept[name]), len(values[name]))
			}
		}
		return fields
	}
}

// get returns the value of an attribute that is interpreted.
func get(fields entry.Fields, want string) string {
	for name, value, rest := fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if string(name) == want {
			return rpsl.Word(string(value))
		}
	}
	return ""
}
