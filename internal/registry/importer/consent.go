package importer

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/sig"
)

// Options are the operator's decisions. An import cannot be repeated or taken back,
// so without them it loses nothing and publishes only what is known to be public.
type Options struct {
	// Publish names the fields that may enter the log although they are not known to be public.
	Publish []string
	// Omit names the fields to leave out.
	Omit []string
	// AcceptLoss names the losses that do not stop the import.
	AcceptLoss []string
	// Charset is the files' character set, if that is not UTF-8. After "utf-8," it is that of the lines which are not UTF-8.
	Charset string
	// OwnSources are the sources whose routes, domains and sets count, besides those of the rows and the networks.
	OwnSources []string
	// Custodian, unless it is zero, is the key that is to sign for every holder until its member claims it.
	Custodian sig.PublicKey
	// Stored is set if the files are a later dump for a registry. It is called once they are read, with their
	// holders, holdings and rows, and returns the registry's AS sets whose AS numbers keep their holders.
	Stored func(later []entry.Imported) StoredSets
}

// A FlagSet is the part of a command's flags that Options needs.
type FlagSet interface {
	StringSliceVar(p *[]string, name string, value []string, usage string)
	StringVar(p *string, name, value, usage string)
}

// AddFlags gives a command that imports the flags that the findings name.
func (o *Options) AddFlags(f FlagSet) {
	f.StringSliceVar(&o.Publish, "publish", nil, "import these `fields` into the public log although they may hold personal data")
	f.StringSliceVar(&o.Omit, "omit", nil, "leave these `fields` out of the import")
	f.StringSliceVar(&o.AcceptLoss, "accept-loss", nil, "import despite these `losses`: "+lossNames()+", or the name of a class")
	f.StringVar(&o.Charset, "charset", "", "the files' character `set`, such as windows-1251; utf-8,windows-1252 reads only the lines that are not UTF-8 in the second (default utf-8)")
	f.StringSliceVar(&o.OwnSources, "own-source", nil, "also import the routes, domains and sets of these `sources`")
}

func (o Options) check() error {
	for _, name := range o.AcceptLoss {
		if losses[name] == "" && !slices.Contains(otherClasses, name) {
			return fmt.Errorf("--accept-loss: %q is not one of %s, nor a class such as route", name, lossNames())
		}
	}
	for _, name := range o.Omit {
		if name == "org" || name == "status" || name == entry.FieldHandle {
			return fmt.Errorf("--omit: %s says who holds the numbers, so it cannot be left out", name)
		}
		if slices.Contains(o.Publish, name) {
			return fmt.Errorf("both --publish and --omit name %s; choose one", name)
		}
	}
	return nil
}

// omits reports whether the operator leaves a field out.
func (l *loader) omits(name string) bool {
	if !slices.Contains(l.options.Omit, name) {
		return false
	}
	l.omitted[name] = true
	return true
}

// omitsValue is omits for a value that the files have, which it counts.
func (l *loader) omitsValue(name string, at Place) bool {
	if !l.omits(name) {
		return false
	}
	l.count(lossOmitted, name, at)
	return true
}

func subjectOf(item entry.Imported) fields.Subject {
	if item.What == entry.ImportHolder {
		return fields.Holder
	}
	return fields.Numbers
}

// A disclosure is what some items would make public. Each core fills one of its own.
type disclosure struct {
	publish []string
	public  fields.Disclosure
	notes   []fieldNote
}

// A fieldNote tells of a value that is personal, or else that breaks its standard.
type fieldNote struct {
	name   string
	at     Place
	breaks error
}

// add counts fields that are to be public, and returns as much of them as may be.
func (d *disclosure) add(about fields.Subject, written entry.Fields, at Place) entry.Fields {
	hasStrays := false
	for name, value := range written.All() {
		// The objects inside that field are counted under their own attributes' names.
		if name != rpsl.FieldDuplicates && d.public.Add(about, name, value) {
			d.notes, hasStrays = append(d.notes, fieldNote{name, at, nil}), hasStrays || d.lacksConsent(name)
		}
		if err := fields.Check(name, value); err != nil {
			d.notes = append(d.notes, fieldNote{name, at, err})
		}
	}
	if hasStrays {
		return d.withoutStrays(about, written)
	}
	return written
}

func (d *disclosure) lacksConsent(name string) bool {
	return isFreeText(name) && !slices.Contains(d.publish, name)
}

// withoutStrays takes out the lines that need consent and lack it. Unless those are rare, checkConsent stops the import instead.
func (d *disclosure) withoutStrays(about fields.Subject, written entry.Fields) entry.Fields {
	kept := written.Map()
	for name, value := range kept {
		if d.lacksConsent(name) {
			lines := slices.DeleteFunc(strings.Split(value, "\n"), func(line string) bool { return !about.Public(name, line) })
			if kept[name] = strings.Join(lines, "\n"); strings.Trim(kept[name], "\n") == "" {
				delete(kept, name)
			}
		}
	}
	return entry.NewFields(kept)
}

func (l *loader) newDisclosure() *disclosure { return &disclosure{publish: l.options.Publish} }

// disclose is disclosure.add for one item.
func (l *loader) disclose(about fields.Subject, written entry.Fields, at Place) entry.Fields {
	d := l.newDisclosure()
	defer l.noteDisclosure(d)
	return d.add(about, written, at)
}

func (l *loader) noteDisclosure(d *disclosure) {
	l.public.Merge(d.public)
	for _, n := range d.notes {
		if n.breaks != nil {
			l.loseOf(LossBadValues, n.name, n.at, Note, "%v; RDAP and WHOIS would show it only as a remark", n.breaks)
		} else if len(l.personal[n.name]) < mostStrays {
			l.personal[n.name] = append(l.personal[n.name], n.at)
		}
	}
}

// isFreeText reports whether a field is known, and means nothing to the registry itself.
func isFreeText(name string) bool {
	return fields.Numbers.Known(name) && name != "org" && name != "status" && name != rpsl.FieldDuplicates && !rpsl.RowField(name) && !routes.IsField(name)
}

// strayShare is how many values a field must have for each personal one, for those to be
// slips of typing and not what the field is used for.
const strayShare = 10_000

// mostStrays is more than that share of a billion values. Only strays are listed by place.
const mostStrays = 1 << 17

// checkConsent adds a conflict for each decision that the operator has yet to make.
func (l *loader) checkConsent() {
	l.report.Public = l.public.Fields()
	for i, field := range l.report.Public {
		places := l.personal[field.Name]
		switch {
		case len(places) == 0 || slices.Contains(l.options.Publish, field.Name):
		case field.Personal*strayShare < field.Values && isFreeText(field.Name):
			l.report.Public[i].Personal = 0
			for _, at := range places {
				l.loseOf(LossPersonalLines, field.Name, at, Note, "a line of this object's %s has an e-mail address, a phone number or a name, and is left out without --publish %[1]s", field.Name)
			}
		default:
			l.report.add(places[0], Conflict, "%[1]s is not known as a public field, or holds personal data, in %[2]d of %[3]d values, and the log is public and permanent; pass --omit %[1]s or --publish %[1]s",
				field.Name, field.Personal, field.Values)
		}
	}
	l.checkLosses()
	for _, name := range l.options.Omit {
		if !l.omitted[name] { // a misspelling would publish the field that was meant
			l.report.add(Place{File: "--omit"}, Conflict, "no file has a field %q that can be left out; spell it as the list of public fields does", name)
		}
	}
}
