package commander

import (
	"fmt"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trust"
)

// A trustee may say yes to a record in the very moment that the commander drafts another, and can then sign no other.
// So the desk goes on collecting for the draft that it has replaced. The job takes that up again if the options ask for it.

// replacedFile is the last record that was given up for another.
const replacedFile = "record.replaced"

// follow notes that the job has come to a record.
func (d *Desk) follow(record *trust.Record) {
	path := filepath.Join(d.Dir, replacedFile)
	switch {
	case d.record == nil:
		d.replaced, _ = durable.Load(path, trust.ParseRecord) // without it, the trustee's own copy has the signature
	case d.record.Digest() != record.Digest():
		d.replaced = d.record
		if err := durable.WriteFile(path, trust.MarshalDraft(d.replaced), 0o644); err != nil {
			d.Log.Printf("WARNING: a later run will miss any signature on the earlier draft: %v", err)
		}
	}
	d.record = new(*record)
}

// collectReplaced saves the mailbox's signatures on the replaced draft, and says whether the new one can do without those trustees.
func (d *Desk) collectReplaced() {
	if d.session == nil || d.replaced == nil || d.replaced.Previous != d.session.chain.Current().Digest {
		return
	}
	var bound []string
	for _, t := range d.session.latest().Signers(d.replaced) {
		bound = append(bound, t.Name)
	}
	names, config := strings.Join(bound, ", "), &d.session.chain.Current().Config
	if bound == nil || d.told.has("bound: "+names) {
		return
	}
	d.saveFromMailbox(d.replaced)
	wayOn := "The other trustees can sign the new one. Or run this again with the earlier draft's options before any does, and that draft goes on."
	if len(config.Trustees)-len(bound) < config.TrusteeQuorum {
		wayOn = "Too few are left for the new one: have nobody sign it, and run this again with the earlier draft's options."
	}
	d.told.say(d.Log, "bound: "+names, fmt.Sprintf("WARNING: %s signed the EARLIER DRAFT of the record as it was being replaced, and can sign no other. %s", names, wayOn))
}
