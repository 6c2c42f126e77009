// Package preflight tries, before a fence, whether all that must follow it can be read by those who will receive it.
//
// A fence cannot be lifted, and the record after it passes through parsers that have limits: the trustees', the mailbox's, and
// those of everyone who keeps the chain of records in one file. So this package makes the largest record and letter
// that a proposal could lead to (largest.go), and gives them to those very parsers. See journal/preflight.md.
package preflight

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	// slack is for the lines that only the log decides: a head's edge, its bases and its holes.
	slack = 256 << 10
	// An upkeep can wait, and a recovery cannot. So an upkeep leaves room for spareRecoveries, each with a ruling of spareRuling bytes.
	spareRecoveries, spareRuling = 3, 1 << 20
)

// Try refuses a proposal whose record might not fit in the chain, and warns once that is half full.
func Try(chain *trust.Chain, p *board.Proposal, log *progress.Log) error {
	if len(p.Members) > client.MaxBundleChanges {
		return fmt.Errorf("one order gives at most %d members new keys, and --member-key is given %d times: leave the rest for `cadastre contact replace`, once the epoch is open",
			client.MaxBundleChanges, len(p.Members))
	}
	closing := &chain.Current().Record.Config
	record := largestRecord(closing, p)
	if err := checkChain(chain, slack, record); err != nil {
		return err
	}
	used, each := len(chain.Marshal()), len(record.Marshal())
	if p.Kind == trust.Upkeep {
		later := *p
		later.Kind, later.Reason, later.Pool = trust.Recovery, "", chain.Registrars()
		recoveries := slices.Repeat([]*trust.Record{largestRecord(&p.Config, &later)}, spareRecoveries)
		if checkChain(chain, slack+spareRecoveries*spareRuling, append(recoveries, record)...) != nil {
			return fmt.Errorf("the trust file has %d of the %d bytes that it may, this record would add up to %d, and the rest is kept for recoveries: %s",
				used, trust.MaxFileBytes, each, makeSmaller)
		}
	}
	if used+each > trust.MaxFileBytes/2 {
		log.Printf("WARNING: the trust file is over half full, and has room for about %d more epochs like this one, of which the last few are kept for recoveries",
			(trust.MaxFileBytes-used)/each-1)
	}
	return nil
}

const makeSmaller = "give a --roster with fewer witnesses or shorter URLs, or a shorter --reason"

// TryLetter says why the mailbox might not carry a proposal's record.
func TryLetter(chain *trust.Chain, call board.Call, drafter *sig.PrivateKey) error {
	call.Record = largestDraft(&chain.Current().Record.Config, call.Proposal)
	_, err := call.Letter(drafter)
	return err
}

// CheckDraft is for the record itself, before a trustee's ledger is bound to it.
func CheckDraft(chain *trust.Chain, record *trust.Record) error {
	signed := *record
	signed.Signatures = approvalsOfAll(&chain.Current().Record.Config)
	if err := checkChain(chain, 0, &signed); err != nil {
		return err
	}
	if _, err := trust.ParseRecord(trust.MarshalDraft(&signed)); err != nil {
		return fmt.Errorf("no trustee could read the record's draft: %w", err)
	}
	return nil
}

// checkChain has the chain read with more records, and so many spare bytes, as a node would: in one file, with a fence at its end.
func checkChain(chain *trust.Chain, spare int, more ...*trust.Record) error {
	last, held := more[len(more)-1], chain.Marshal()
	unruled := *last
	unruled.Ruling = rules.Ruling{}
	// No one ruling may use up the room that later epochs need.
	if size, room := len(last.Marshal())-len(unruled.Marshal()), max(0, trust.MaxFileBytes-len(held))/2; size > room {
		return fmt.Errorf("the ruling is too long: it would take %d bytes of its record, and the trust file has room for %d. "+
			"Name fewer changes: rule a key stolen from an entry on, or use --irregular void", size, room)
	}
	addresses := len(held) - len(trust.Bundle{Records: chain.Records(0)}.Marshal())
	file := trust.Bundle{Records: slices.Concat(chain.Records(0), more), Fence: last.Fence}.Marshal()
	if _, err := trust.ParseBundle(append(file, bytes.Repeat([]byte("#"), spare+addresses)...)); err != nil {
		return fmt.Errorf("no node could read the epochs' records with the next one (%w): %s", err, makeSmaller)
	}
	return nil
}

// Carries reports whether the order that a record encloses, once every trustee has signed it, fits in the letters that carry it both ways.
// The members' proofs are most of it, and an intruder can swell those. An order that does not fit is signed once the epoch is open.
func Carries(record *trust.Record) bool {
	signed, order := *record, ceremony.Enclosed(record)
	signed.Signatures = nil // so that the answer is the same however many have signed
	reply := board.Reply{Signatures: map[entry.Hash]sig.Signature{}}
	for _, change := range order {
		change.Signatures, reply.Signatures[change.ID()] = nil, sig.Signature{}
		for _, t := range record.Config.Trustees {
			change.Signatures = append(change.Signatures, entry.Signature{Key: t.Key})
		}
	}
	// A draft is base64, so deflating it leaves a quarter of the letter for the proposal.
	return ceremony.Enclose(&signed, order, nil) == nil && len(trust.MarshalDraft(&signed)) <= mailbox.MaxBody &&
		len(reply.Marshal()) <= mailbox.MaxNote-mailbox.ShortNote
}
