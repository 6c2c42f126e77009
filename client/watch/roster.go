package watch

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A roster is all of a holder's contacts, with their roles and the thresholds. With it a resumed watch needs
// neither the registry's list nor a history. It stands among the fingerprints, where earlier releases pass over it.

const (
	rosterMark = "k"
	// maxRoster is the most contacts that a position shows.
	maxRoster = 8
)

// formatRoster writes kTRANSFER.MANAGE.LASTRESORT, and then /ROLES.KEY for each contact. It is of use even with an error.
func formatRoster(o overflow, holder *state.Holder) (string, error) {
	var contacts []string
	for _, c := range holder.Contacts {
		contacts = append(contacts, fmt.Sprintf("/%d.%s", uint8(c.Roles), c.Key))
	}
	slices.Sort(contacts)
	whole := fmt.Sprintf("%d.%d.%t%s", holder.TransferThreshold, holder.ManageThreshold, holder.LastResort, strings.Join(contacts, ""))
	short := whole
	if len(contacts) > maxRoster {
		short = ""
	}
	text, err := o.keep(short, whole)
	return rosterMark + text, err
}

// parseRoster returns the roster in a position's Keys. It returns nil if there is none to be had, since the log has the same.
func parseRoster(o overflow, id entry.HolderID, keys string) *state.Holder {
	text, found := strings.CutPrefix(keys[strings.LastIndex(keys, ",")+1:], rosterMark)
	if !found {
		return nil
	}
	text, _ = o.restore(text)
	parts := strings.Split(text, "/")
	holder := &state.Holder{ID: id}
	if _, err := fmt.Sscanf(parts[0], "%d.%d.%t", &holder.TransferThreshold, &holder.ManageThreshold, &holder.LastResort); err != nil {
		return nil
	}
	for _, part := range parts[1:] {
		var roles uint8
		var keyText string
		_, err := fmt.Sscanf(part, "%d.%s", &roles, &keyText)
		key, keyErr := sig.ParsePublicKey(keyText)
		if err != nil || keyErr != nil {
			return nil
		}
		holder.Contacts = append(holder.Contacts, state.Contact{Key: key, Roles: entry.Roles(roles)})
	}
	return holder
}
