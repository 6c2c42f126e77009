package reading

import (
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/state"
)

// Custody returns what an answer says of a custodial holder, or else "".
func Custody(h *state.Holder) string {
	if h == nil || !h.Custodial {
		return ""
	}
	return "This holder is custodial: the registry's custodian signs for it, and no member has claimed it."
}

// Departed returns the other registry that a holder stands for, if any, and the base URL of its RDAP service, if that is known.
func Departed(h *state.Holder) (registry, rdap string) {
	if h == nil || h.ID == entry.Pool {
		return "", ""
	}
	registry, rdap = fields.StandsFor(h.Handle, h.Fields[fields.OtherRegistry]), h.Fields[fields.OtherRDAP]
	if registry == fields.OldDatabase { // which is no registry, and gets no numbers
		return "", ""
	}
	if registry == "" || !fields.Valid(fields.OtherRDAP, rdap) {
		return registry, ""
	}
	return registry, strings.TrimSuffix(rdap, "/")
}
