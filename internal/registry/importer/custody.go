package importer

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/sig"
)

// Custodian returns the key into whose custody the manifest gives its holders, or zero.
// All holders have the same mark, and a manifest starts with one of them.
func (r *Result) Custodian() (key sig.PublicKey) {
	for chunk := range r.Chunks {
		if _, items, _ := entry.ParseImport(chunk); len(items) > 0 {
			key, _ = fields.FirstCustodian(items[0].Fields.Map()[fields.Custody])
		}
		break
	}
	return key
}

// holderFields returns what a holder is imported with. How it stands with the registry is never a dump's to say.
func (l *loader) holderFields(h *holder) entry.Fields {
	described := h.fields.Map()
	for _, name := range fields.Standing {
		if described[name] != "" {
			l.report.add(h.at, Conflict, "the attribute %s has a meaning of its own here; leave it out with --omit %s", name, name)
		}
	}
	described[entry.FieldHandle] = h.id
	l.mark(described)
	return entry.NewFields(described)
}

func (l *loader) mark(described map[string]string) {
	if l.options.Custodian != (sig.PublicKey{}) {
		described[fields.Custody] = fields.CustodyMark(l.options.Custodian)
	}
}
