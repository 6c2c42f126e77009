package importer

import (
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// Dumps keep an abuse mailbox in an object of its own, which others name. Readers look
// for it in the record, those around it and the holder, so the import copies it there.

const abuseField = "abuse-mailbox"

// contactLinks are the attributes that name an abuse contact, in order of preference.
var contactLinks = []string{"abuse-c", "mnt-irt"}

// A contactName is what one of the contactLinks says, in upper case.
type contactName struct{ link, name string }

// addContact keeps the mailbox of a role, a person or an incident response team.
func (l *loader) addContact(class, key string, p *paragraph) {
	name := contactName{"mnt-irt", strings.ToUpper(key)}
	if class != "irt" {
		name = contactName{"abuse-c", strings.ToUpper(rpsl.Word(p.lines("nic-hdl")))}
	}
	mailbox := p.lines(abuseField)
	if rpsl.Word(mailbox) == "" || name.name == "" {
		return
	}
	l.contactsRead++
	if earlier, ok := l.mailboxes[name]; ok && earlier != mailbox {
		l.report.add(p.at, Conflict, "%s is listed again with another %s; remove one", name.name, abuseField)
	}
	l.mailboxes[name] = mailbox
}

// resolveAbuseContacts gives each organisation and object the mailbox of the contact that it names.
func (l *loader) resolveAbuseContacts() {
	for i := range l.orgs {
		l.orgs[i].fields = l.withoutOmittedLinks(l.withNamedMailbox(l.orgs[i].fields, l.orgs[i].at))
	}
	for i := range l.objects {
		if o := &l.objects[i]; o.hasLinks {
			l.setFields(o, l.withoutOmittedLinks(l.withNamedMailbox(l.fieldsOf(o), o.at)))
		}
	}
}

func (l *loader) withoutOmittedLinks(fields entry.Fields) entry.Fields {
	for _, link := range contactLinks {
		if l.omitted[link] {
			values := fields.Map()
			delete(values, link)
			fields = entry.NewFields(values)
		}
	}
	return fields
}

func (l *loader) withNamedMailbox(fields entry.Fields, at Place) entry.Fields {
	if get(fields, abuseField) != "" {
		return fields
	}
	missing := ""
	for _, link := range contactLinks {
		name := get(fields, link)
		if mailbox := l.mailboxes[contactName{link, strings.ToUpper(name)}]; mailbox != "" {
			return l.withMailbox(fields, mailbox, at)
		}
		if name != "" && missing == "" {
			missing = link + " " + name
		}
	}
	if missing != "" && !l.omits(abuseField) {
		l.lose(LossAbuseContacts, at, Note, "no file gives an %s for this object's %s, so it has no abuse contact of its own", abuseField, missing)
	}
	return fields
}

// inheritAbuseContacts gives an object its organisation's mailbox, unless that is the
// holder, whose mailbox readers find anyway. A customer answers for its own numbers.
func (l *loader) inheritAbuseContacts(holdings []holding, paired map[string]*holder) {
	for i := range l.objects {
		o := &l.objects[i]
		org := l.organisation(l.orgOf(o), paired)
		if org == nil || get(org.fields, abuseField) == "" || get(l.fieldsOf(o), abuseField) != "" {
			continue
		}
		if over := spans.Overlapping(holdings, o.Range); len(over) > 0 && over[0].holder != org {
			l.setFields(o, l.withMailbox(l.fieldsOf(o), org.fields.Map()[abuseField], o.at))
		}
	}
}

func (l *loader) withMailbox(fields entry.Fields, mailbox string, at Place) entry.Fields {
	if l.omits(abuseField) {
		return fields
	}
	values := fields.Map()
	values[abuseField] = mailbox
	return l.trim(values, at)
}
