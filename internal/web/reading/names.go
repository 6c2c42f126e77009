package reading

import (
	"cmp"
	"context"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

type Party struct {
	ID     string `json:"id"`
	Handle string `json:"handle"`
	Name   string `json:"name"`
	Query  string `json:"query"`
}

func partyOf(h *state.Holder) Party {
	p := partyWith(h.ID, h.Handle)
	p.Name = cmp.Or(rpsl.Name(cmp.Or(h.Fields["org-name"], h.Fields["name"])), p.Name)
	return p
}

// partyWith asks by the id, since a handle can move.
func partyWith(id entry.HolderID, handle string) Party {
	return Party{ID: id.String(), Handle: handle, Name: cmp.Or(handle, id.Short()), Query: "holder:" + id.String()}
}

// names are what some holders and their keys are called now.
type names struct {
	holders map[entry.HolderID]*state.Holder
	// officers are the keys of the trustees, the registrar and the custodian.
	officers map[sig.PublicKey]string
}

const namesAreOfToday = "That each holder had its handle, or its contacts, at the time. The names shown are today's."

// nameAll returns, with an error, what it has found.
func nameAll(ctx context.Context, c *client.Client, holders []entry.HolderID) (names, error) {
	n := names{map[entry.HolderID]*state.Holder{}, map[sig.PublicKey]string{}}
	asked := map[entry.HolderID]bool{}
	var queries []state.Query
	for _, id := range append([]entry.HolderID{entry.Pool}, holders...) {
		if !asked[id] {
			asked[id], queries = true, append(queries, state.Query{Kind: state.QueryHolder, Holder: id})
		}
	}
	found, err := c.LookupMany(ctx, queries)
	for _, a := range found {
		if h := a.Holder; h != nil {
			n.holders[h.ID] = h
		}
	}
	pool := n.holder(entry.Pool)
	for _, key := range fields.Custodians(pool.Fields[fields.CustodianKeys]) {
		n.officers[key] = "the registry's custodian"
	}
	for _, contact := range pool.Contacts {
		n.officers[contact.Key] = "the registrar"
	}
	for _, trustee := range c.Chain().Current().Config.Trustees {
		n.officers[trustee.Key] = "the trustee " + trustee.Name
	}
	return n, err
}

func (n names) holder(id entry.HolderID) *state.Holder {
	return cmp.Or(n.holders[id], &state.Holder{ID: id})
}

// in puts names for the ids of a change's parties in its description.
func (n names) in(text string, parties []entry.HolderID) string {
	return headline.WithNames(text, parties, func(id entry.HolderID) string { return n.holder(id).Handle })
}

type Signer struct {
	Key  string `json:"key"`
	Name string `json:"name,omitempty"`
}

// signers names a change's signers. Anyone can list another's key, so only the change's own parties are looked at.
func (n names) signers(keys []sig.PublicKey, parties []entry.HolderID) (all []Signer) {
	for _, key := range keys {
		var of []string
		for _, id := range parties {
			if holder := n.holder(id); holder.Contact(key).Live && len(of) < 2 {
				of = append(of, headline.Name(id, holder.Handle))
			}
		}
		name := n.officers[key]
		if name == "" && len(of) > 0 {
			name = "a contact of " + strings.Join(of, " and of ")
		}
		all = append(all, Signer{key.String(), name})
	}
	return all
}

// sentence gives a clause its capital and its full stop.
func sentence(clause string) string {
	first, size := utf8.DecodeRuneInString(clause)
	return strings.TrimSuffix(string(unicode.ToUpper(first))+clause[size:], ".") + "."
}
