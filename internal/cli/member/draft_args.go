package member

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// contact reads a holder and a key, which must be one of its contacts.
func (d *drafting) contact(name, key string) (entry.HolderID, state.Contact) {
	return d.Contact(name, d.publicKey(key))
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

// fields reads NAME=VALUE pairs.
func (d *drafting) fields(about fields.Subject, pairs, publish []string) entry.Fields {
	var given []drafter.Field
	for _, pair := range pairs {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			d.Fail(fmt.Errorf("%q is not a field; write NAME=VALUE, or NAME= to remove one", pair))
		}
		given = append(given, drafter.Field{Name: name, Value: value})
	}
	return d.Fields(about, given, publish)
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
	if n := len(d.Documents); d.earlier != nil && n < len(d.earlier.Documents) && bytes.Equal(d.earlier.Documents[n].Content(), content) {
		document = d.earlier.Documents[n]
	} else {
		d.differs = true
	}
	return d.Attach(document)
}
