package exporter

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
)

// This file writes version 4.0 of the NRO's transfer log, which transfer_log.jcr specifies.

// A sale is a transfer that stands, at these numbers, between two holders other than the pool.
type sale struct {
	from, to entry.HolderID
	numbers  []number.Range
	stamp    entry.Stamp
}

// readSales reads the whole log, since the state keeps only the last transfer of each number.
func (l *Log) readSales(ctx context.Context, replayed *replay.Result) (sales []sale, err error) {
	reader, verdicts := l.proven.Tree.NewReader(), replayed.Ledger.Finder()
	originalOf := l.originals()
	for index := range l.keptEntries(replayed.Size) {
		b := reader.Entry(index)
		if b == nil && verdicts.Find(index) == nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("no copy gives entry %d, which may be a transfer; add another with --source", index))
		}
		if entry.CodeOf(b) != entry.CodeTransfer {
			continue
		}
		var skipped []number.Range
		if v := verdicts.Find(index); v != nil {
			if skipped = v.Skipped; !v.Partly() {
				continue
			}
		}
		change, err := entry.ParseChange(b)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
		if op, ok := change.Op.(*entry.Transfer); ok && op.From != entry.Pool && op.To != entry.Pool {
			sales = append(sales, sale{op.From, op.To, op.Range.Without(skipped), notice.OriginalStamp(change.Stamp, op.To, op.Range, originalOf)})
		}
	}
	return sales, nil
}

type nroTransfer struct {
	ASNs         *nroSet         `json:"asns,omitempty"`
	IPv4         *nroSet         `json:"ip4nets,omitempty"`
	IPv6         *nroSet         `json:"ip6nets,omitempty"`
	Source       nroOrganization `json:"source_organization,omitzero"`
	Recipient    nroOrganization `json:"recipient_organization,omitzero"`
	Date         time.Time       `json:"transfer_date,omitzero"`
	SourceRIR    string          `json:"source_rir"`
	RecipientRIR string          `json:"recipient_rir"`
	Type         string          `json:"type"`
}

type nroSet struct {
	Blocks []map[string]any `json:"transfer_set"`
}

type nroOrganization struct {
	Name    string `json:"name,omitempty"`
	Country string `json:"country_code,omitempty"`
}

// writeTransfers writes the transfer log, and returns its count of transfers.
func writeTransfers(w io.Writer, v View) (int, error) {
	sales, err := v.sales()
	if err != nil {
		return 0, err
	}
	t, end := newTable(v), v.Time.UTC().Truncate(time.Second)
	start, transfers := end, []nroTransfer{}
	for _, s := range sales {
		if t.abroad[s.from] == fields.UnknownRegistry || t.abroad[s.to] == fields.UnknownRegistry {
			continue
		}
		transfer := nroNumbers(s.numbers)
		transfer.Source, transfer.SourceRIR = t.nroParty(v, s.from)
		transfer.Recipient, transfer.RecipientRIR = t.nroParty(v, s.to)
		if drafted, ok := v.drafted(s.stamp); ok {
			if transfer.Date = drafted.Truncate(time.Second); transfer.Date.Before(start) {
				start = transfer.Date
			}
		}
		transfers = append(transfers, transfer)
	}
	remarks := []string{"checkpoint " + v.Checkpoint.String()}
	if n := len(sales) - len(transfers); n > 0 {
		remarks = append(remarks, fmt.Sprintf("%d transfers are left out, since the other registry is not known", n))
	}
	out := json.NewEncoder(w)
	out.SetIndent("", "  ")
	return len(transfers), out.Encode(map[string]any{"transfers": transfers, "version": map[string]any{
		"stats_version": "4.0", "producer": nroName(t.registry), "UTC_offset": 0, "production_date": end, "remarks": remarks,
		"records_interval": map[string]time.Time{"start_date": start, "end_date": end},
	}})
}

func nroNumbers(numbers []number.Range) nroTransfer {
	transfer, set := nroTransfer{Type: "RESOURCE_TRANSFER"}, new(nroSet)
	for _, r := range numbers {
		block := map[string]any{"start_address": r.Family.Format(r.First), "end_address": r.Family.Format(r.Last)}
		switch r.Family {
		case number.ASN:
			transfer.ASNs, block = set, map[string]any{"start": r.First.Lo, "end": r.Last.Lo}
		case number.IPv4:
			transfer.IPv4 = set
		case number.IPv6:
			transfer.IPv6 = set
		}
		set.Blocks = append(set.Blocks, block)
	}
	return transfer
}

// nroParty returns a holder as it is today, and its registry. Who holds numbers in another registry is not known here.
func (t *table) nroParty(v View, id entry.HolderID) (org nroOrganization, rir string) {
	if other := t.abroad[id]; other != "" {
		return org, nroName(other)
	}
	h, _ := v.State.Holder(id)
	org.Name = cmp.Or(h.Fields.Get("org-name"), h.Fields.Get("name"), t.ids[id])
	if code := t.countries[id]; code != unknownCountry {
		org.Country = code
	}
	return org, nroName(t.registry)
}

// nroName spells a registry's name from the delegated files as the transfer log does.
func nroName(registry string) string {
	return strings.Replace(strings.ToUpper(registry), "RIPENCC", "RIPE NCC", 1)
}
