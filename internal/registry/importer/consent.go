package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/sig"
)

// The losses that an operator can accept.
const (
	LossLongFields    = "long-fields"
	LossOrphans       = "orphans"
	LossIncomplete    = "incomplete-dump"
	LossOtherHolder   = "other-holder"
	LossAbuseContacts = "abuse-contacts"
	LossRouting       = "routing"
	// LossOtherClasses accepts the loss of every class that the registry does not keep. A class's name accepts that of one.
	LossOtherClasses = "other-classes"
)

// losses says how to avoid each loss.
var losses = map[string]string{
	LossLongFields:    "shorten it, leave it out with --omit FIELD",
	LossOrphans:       "correct it, add its row",
	LossIncomplete:    "download the dump again",
	LossOtherHolder:   "take both files from the same day",
	LossAbuseContacts: "add the dump that has the role and irt objects",
	LossRouting:       "correct it",
	LossOtherClasses:  "keep them in another system",
}

// Options are the operator's decisions. An import cannot be repeated or taken back,
// so without them it loses nothing and publishes only what is known to be public.
type Options struct {
	// Publish names the fields that may enter the log although they are not known to be public.
	Publish []string
	// Omit names the fields to leave out.
	Omit []string
	// AcceptLoss names the losses that do not stop the import.
	AcceptLoss []string
	// Custodian, unless it is zero, is the key that is to sign for every holder until its member claims it.
	Custodian sig.PublicKey
	// Stored is set if the files are a later dump for a registry, and returns its AS sets. It is called once the files are read.
	Stored func() StoredSets
	// Rows is set with Stored, and returns the registry's rows. It may wait as Stored does.
	Rows func() []StoredRow
	// Rules, if set, returns the registry's version of the rules, which decides the form of AS sets. It may wait as Stored does.
	Rules func() uint64
}

// A FlagSet is the part of a command's flags that Options needs.
type FlagSet interface {
	StringSliceVar(p *[]string, name string, value []string, usage string)
}

// AddFlags gives a command that imports the flags that the findings name.
func (o *Options) AddFlags(f FlagSet) {
	f.StringSliceVar(&o.Publish, "publish", nil, "import these `fields` into the public log although they may hold personal data")
	f.StringSliceVar(&o.Omit, "omit", nil, "leave these `fields` out of the import")
	f.StringSliceVar(&o.AcceptLoss, "accept-loss", nil, "import despite these `losses`: "+lossNames()+", or the name of a class")
}

func lossNames() string { return strings.Join(slices.Sorted(maps.Keys(losses)), ", ") }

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

// lose records a finding that stops the import unless its loss is accepted.
func (l *loader) lose(loss string, at Place, kind, format string, args ...any) {
	l.report.add(at, kind, format, args...)
	l.report.Findings[len(l.report.Findings)-1].Loss = loss
}

func subjectOf(item entry.Imported) fields.Subject {
	if item.What == entry.ImportHolder {
		return fields.Holder
	}
	return fields.Numbers
}

// disclose counts fields that are to be public, and returns as much of them as may be.
func (l *loader) disclose(about fields.Subject, written entry.Fields, at Place) entry.Fields {
	isPersonal := false
	for name, value := range written.All() {
		// The objects inside that field are counted under their own attributes' names.
		if name != rpsl.FieldDuplicates && l.public.Add(about, name, value) {
			isPersonal = true
			if len(l.personal[name]) < mostStrays {
				l.personal[name] = append(l.personal[name], at)
			}
		}
		if err := fields.Check(name, value); err != nil {
			l.report.add(at, Note, "%v; it is imported, and answers show it as a remark", err)
		}
	}
	if isPersonal {
		return l.withoutStrays(about, written)
	}
	return written
}

// withoutStrays takes out the lines that need consent and lack it. Unless those are rare, checkConsent stops the import instead.
func (l *loader) withoutStrays(about fields.Subject, written entry.Fields) entry.Fields {
	kept := written.Map()
	for name, value := range kept {
		if isFreeText(name) && !slices.Contains(l.options.Publish, name) {
			lines := slices.DeleteFunc(strings.Split(value, "\n"), func(line string) bool { return !about.Public(name, line) })
			if kept[name] = strings.Join(lines, "\n"); strings.Trim(kept[name], "\n") == "" {
				delete(kept, name)
			}
		}
	}
	return entry.NewFields(kept)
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

// checkClasses adds a conflict if whole classes of objects would be lost without consent.
func (l *loader) checkClasses() {
	var lost, counts []string
	for _, class := range slices.Sorted(maps.Keys(l.report.NotImported)) {
		if !slices.Contains(l.options.AcceptLoss, class) && !slices.Contains(l.options.AcceptLoss, LossOtherClasses) {
			lost, counts = append(lost, class), append(counts, fmt.Sprint(l.report.NotImported[class], " ", class))
		}
	}
	if len(lost) == 0 {
		return
	}
	kept := ""
	if l.contactsRead > 0 {
		kept = ", but for the abuse mailboxes that other objects name"
	}
	l.lose(LossOtherClasses, l.firstOfClass[lost[0]], Conflict, "the registry does not keep some classes, so %s object(s) would be lost%s; %s, and pass --accept-loss %s",
		strings.Join(counts, ", "), kept, losses[LossOtherClasses], strings.Join(lost, ","))
}

// checkConsent adds a conflict for each decision that the operator has yet to make.
func (l *loader) checkConsent() {
	first := map[string]Finding{}
	counts := map[string]int{}
	for _, f := range slices.Backward(l.report.Findings) {
		first[f.Loss] = f
		counts[f.Loss]++
	}
	if slices.Contains(l.options.AcceptLoss, LossOtherClasses) { // which up to 0.8.0 accepted the loss of all of them
		delete(counts, LossRouting)
	}
	for _, loss := range slices.Sorted(maps.Keys(losses)) {
		if counts[loss] > 0 && !slices.Contains(l.options.AcceptLoss, loss) {
			l.report.add(first[loss].Place, Conflict, "%s; %s, or pass --accept-loss %s (findings of this kind: %d)",
				first[loss].Message, losses[loss], loss, counts[loss])
		}
	}
	l.checkClasses()
	l.report.Public = l.public.Fields()
	for i, field := range l.report.Public {
		places := l.personal[field.Name]
		switch {
		case len(places) == 0 || slices.Contains(l.options.Publish, field.Name):
		case field.Personal*strayShare < field.Values && isFreeText(field.Name):
			l.report.Withheld[field.Name], l.report.Public[i].Personal = field.Personal, 0
			for _, at := range places {
				l.report.add(at, Note, "a line of this object's %s has an e-mail address or a name, and is left out; to keep it, pass --publish %[1]s", field.Name)
			}
		default:
			l.report.add(places[0], Conflict, "%[1]s is not known as a public field, or holds personal data, in %[2]d of %[3]d values, and the log is public and permanent; pass --omit %[1]s or --publish %[1]s",
				field.Name, field.Personal, field.Values)
		}
	}
	for _, name := range l.options.Omit {
		if !l.omitted[name] { // a misspelling would publish the field that was meant
			l.report.add(Place{File: "--omit"}, Conflict, "no file has a field %q that can be left out; spell it as the list of public fields does", name)
		}
	}
}
