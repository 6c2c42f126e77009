package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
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

// keepLastKeys stores the keys of a position, which spares a watch that resumes from its index alone the whole log.
func (o overflow) keepLastKeys(p Position) error {
	text := Position{Epoch: p.Epoch, Next: p.Next, Holder: p.Holder, Keys: p.Keys}.String()
	err := o.write("keys-"+p.Holder, text+"\n"+digestOf(text))
	if err != nil {
		return fmt.Errorf("the holder's keys could not be stored, so give the next watch the whole position: %w", err)
	}
	return nil
}

// lastKeys returns the stored keys, if they are those of an entry of the chain's history.
func (o overflow) lastKeys(holder entry.HolderID, chain *trust.Chain, index uint64) string {
	file, _ := os.ReadFile(filepath.Join(o.dir, "keys-"+holder.String())) // the log has the same
	text, digest, _ := strings.Cut(string(file), "\n")
	p, err := ParsePosition(text)
	if err != nil || digest != digestOf(text) || p.Next != index || p.start(chain) != index {
		return ""
	}
	return p.Keys
}
