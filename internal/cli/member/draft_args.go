package member

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

func (d *drafting) fail(err error) { d.err = cmp.Or(d.err, err) }

// ready reports whether drafting may go on to ask the registry. It first takes the head that
// will stamp the change, so that the leader refuses to overwrite what the checks did not see.
func (d *drafting) ready() bool {
	if d.err == nil && d.head == nil {
		d.head, d.err = d.client.Recent(d.ctx)
	}
	return d.err == nil
}

// holder reads a handle or a holder's id.
func (d *drafting) holder(name string) entry.HolderID { return d.findHolder(name).ID }

// findHolder returns an empty holder after a failure.
func (d *drafting) findHolder(name string) *state.Holder {
	if !d.ready() {
		return new(state.Holder)
	}
	answer, err := d.client.Holder(d.ctx, name)
	d.fail(err)
	if err != nil {
		return new(state.Holder)
	}
	// Only the name that an identity was made from can be checked offline.
	if key := answer.Fields[rpsl.FieldOrganisation]; entry.ImportedOrganisation(key) == answer.ID {
		d.handles = append(d.handles, key)
	} else {
		d.handles = append(d.handles, answer.Handle)
	}
	return answer
}

// holderOf returns the named holder, or else the one who holds r.
func (d *drafting) holderOf(r number.Range, name string) entry.HolderID {
	if name != "" || !d.ready() {
		return d.holder(name)
	}
	id, err := d.client.HolderOf(d.ctx, r)
	d.fail(err)
	return id
}

// contact reads a holder and a key, which must be one of its contacts.
func (d *drafting) contact(name, keyText string) (id entry.HolderID, contact state.Contact) {
	key := d.publicKey(keyText)
	if !d.ready() {
		return id, contact
	}
	holder, err := d.client.Holder(d.ctx, name)
	d.fail(err)
	if d.err != nil {
		return id, contact
	}
	for _, contact := range holder.Contacts {
		if contact.Key == key {
			return holder.ID, contact
		}
	}
	d.fail(fmt.Errorf("%s is not a contact of %s; to list them, run: cadastre lookup holder:%s", key, name, name))
	return id, contact
}

func (d *drafting) numbers(text string) number.Range {
	r, err := number.Parse(text)
	d.fail(err)
	return r
}

func (d *drafting) roles(text string) entry.Roles {
	roles, err := entry.ParseRoles(text)
	d.fail(err)
	return roles
}

func (d *drafting) publicKey(text string) sig.PublicKey {
	key, err := input.ReadPublicKey(text)
	d.failToRead(err)
	d.given(key[:])
	return key
}

// publishFlag gives a command the flag whose names it passes to fields.
func publishFlag(cmd *cobra.Command) *[]string {
	// --publish is empty because nothing in the log can be erased. Name a field that is meant for everyone.
	return cmd.Flags().StringSlice("publish", nil, "publish these `fields`, although they may hold personal data")
}

// fields reads NAME=VALUE pairs. A repeated name gives a value of several lines.
func (d *drafting) fields(about fields.Subject, pairs, publish []string) entry.Fields {
	values := map[string]string{}
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			d.fail(fmt.Errorf("%q is not a field; write NAME=VALUE, or NAME= to remove one", pair))
		}
		name = strings.ToLower(name)
		if earlier, repeated := values[name]; repeated {
			value = earlier + "\n" + value
		}
		values[name] = value
	}
	written := entry.NewFields(values)
	d.fail(written.Check())
	var disclosure fields.Disclosure
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if values[name] != "" { // a field with any name may be removed
			d.fail(cmp.Or(fields.CheckName(name), fields.CheckTyped(name, values[name])))
			disclosure.Add(about, name, values[name])
		}
	}
	accepted := strings.Split(strings.ToLower(strings.Join(publish, ",")), ",")
	if names := strings.Join(disclosure.Unaccepted(accepted), ","); names != "" {
		d.fail(fmt.Errorf("the log is public and nothing in it can be erased, and these are not known as public fields, or hold personal data: leave them out, or publish them with --publish %s", names))
	}
	return written
}

// document attaches a file to the change. No file gives the zero hash.
func (d *drafting) document(path string) entry.Hash {
	if path == "" {
		return entry.Hash{}
	}
	content, err := bounded.ReadFile(path, entry.MaxDocument-entry.SaltSize)
	d.failToRead(err)
	document := entry.NewDocument(content)
	// With the same salt, a repeated command drafts the same operation.
	if n := len(d.documents); d.earlier != nil && n < len(d.earlier.Documents) && bytes.Equal(d.earlier.Documents[n].Content(), content) {
		document = d.earlier.Documents[n]
	} else {
		d.differs = true
	}
	d.documents = append(d.documents, document)
	return document.Hash()
}
