package reading

import (
	"maps"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/state"
)

// Usable returns the stored fields without what an answer may give no meaning to. The result is not to be changed.
func Usable(stored map[string]string) map[string]string {
	var usable map[string]string
	for name, value := range stored {
		if good, _ := fields.Usable(name, value); good != value {
			if usable == nil {
				usable = maps.Clone(stored)
			}
			usable[name] = good
		}
	}
	if usable == nil {
		return stored
	}
	return usable
}

// Mailbox returns the usable abuse mailboxes among some fields.
func Mailbox(stored map[string]string) string {
	mailbox, _ := fields.Usable(AbuseField, stored[AbuseField])
	return mailbox
}

// dateTransferred gives a holding that was transferred its holder's country and the transfer's
// day, where its own record has none, as the statistics do.
func dateTransferred(o *Object, h *state.Holding, holder *state.Holder) {
	if o.Name.Kind != entry.KindHolding || h.Imported || holder == nil || holder.ID == entry.Pool {
		return
	}
	facts := map[string]string{}
	country, _ := fields.Usable("country", holder.Fields["country"])
	facts[rpsl.FieldCountry] = rpsl.Country(country)
	if drafted, ok := fields.Drafted(h.Stamp); ok {
		facts[rpsl.FieldDate] = drafted.Format("20060102")
	}
	maps.Copy(facts, o.Fields)
	o.Fields = facts
}
