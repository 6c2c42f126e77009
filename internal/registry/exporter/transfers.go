package exporter

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
)

// This file writes version 4.0 of the NRO's transfer log, which transfer_log.jcr specifies.

// A sale is a transfer that stands, at these numbers, between two holders other than the pool.
type sale struct {
	index    uint64
	from, to party
	numbers  []number.Range
	stamp    entry.Stamp
}

// A party is a holder, with what its fields said at the time of a sale.
type party struct {
	id                     entry.HolderID
	orgName, name, country string
}

// parties follows the holders' fields through the log. A change to those counts whole or not at all, so no rule is needed.
type parties map[entry.HolderID]party

func (all parties) of(id entry.HolderID) party {
	p := all[id]
	p.id = id
	return p
}

func (all parties) write(id entry.HolderID, written entry.Fields) {
	p := all[id]
	for name, value := range written.All() {
		switch name {
		case "org-name":
			p.orgName = value
		case "name":
			p.name = value
		case "country":
			p.country = value
		}
	}
	all[id] = p
}

// note takes in an entry that stands, and that enrols, imports or describes holders.
func (all parties) note(b []byte) error {
	if entry.TypeOf(b) == entry.TypeImport {
		_, items, err := entry.ParseImport(b)
		for _, item := range items {
			if item.What == entry.ImportHolder {
				all.write(item.Holder, item.Fields)
			}
		}
		return err
	}
	change, err := entry.ParseChange(b)
	if err != nil {
		return err
	}
	switch op := change.Op.(type) {
	case *entry.Enrol:
		all.write(change.ID(), op.Fields)
	case *entry.SetFields:
		all.write(op.Holder, op.Fields)
	}
	return nil
}

// readSales reads the whole log, since the state keeps only the last transfer of each number, and the last name of each holder.
func (l *Log) readSales(ctx context.Context, replayed *replay.Result) (sales []sale, err error) {
	reader, verdicts := l.proven.Tree.NewReader(), replayed.Ledger.Finder()
	originalOf, holders := l.originals(), parties{}
	for index := range l.keptEntries(replayed.Size) {
		b := reader.Entry(index)
		if b == nil && verdicts.Find(index) == nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("no copy gives entry %d, which may be a transfer; add another with --source", index))
		}
		code := entry.CodeOf(b)
		if (code == entry.CodeEnrol || code == entry.CodeSetFields || entry.TypeOf(b) == entry.TypeImport) && verdicts.Find(index) == nil {
			if err := holders.note(b); err != nil {
				return nil, fmt.Errorf("entry %d: %w", index, err)
			}
		}
		if code != entry.CodeTransfer {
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
			stamp := notice.OriginalStamp(change.Stamp, op.To, op.Range, originalOf)
			sales = append(sales, sale{index, holders.of(op.From), holders.of(op.To), op.Range.Without(skipped), stamp})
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
	for _, index := range v.Mergers {
		if _, found := slices.BinarySearchFunc(sales, index, func(s sale, index uint64) int { return cmp.Compare(s.index, index) }); !found {
			return 0, fmt.Errorf("--merger: entry %d is not in the transfer log, or a recovery has set it aside; cadastre history NUMBERS gives a transfer's entry", index)
		}
	}
	t, end := newTable(v), v.Time.UTC().Truncate(time.Second)
	start, transfers := end, []nroTransfer{}
	for _, s := range sales {
		if t.abroad[s.from.id] == fields.UnknownRegistry || t.abroad[s.to.id] == fields.UnknownRegistry {
			continue
		}
		transfer := nroNumbers(s.numbers)
		if slices.Contains(v.Mergers, s.index) {
			transfer.Type = "MERGER_ACQUISITION"
		}
		transfer.Source, transfer.SourceRIR = t.nroParty(s.from)
		transfer.Recipient, transfer.RecipientRIR = t.nroParty(s.to)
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

// nroParty returns a holder as it was at a sale, and its registry. Who holds numbers in another registry is not known here.
func (t *table) nroParty(p party) (org nroOrganization, rir string) {
	if other := t.abroad[p.id]; other != "" {
		return org, nroName(other)
	}
	country, _ := fields.Usable("country", p.country)
	org.Name = cmp.Or(p.orgName, p.name, t.ids[p.id])
	if code := cmp.Or(rpsl.Country(country), t.rowCountries[p.id]); code != unknownCountry {
		org.Country = code
	}
	return org, nroName(t.registry)
}

// nroName spells a registry's name from the delegated files as the transfer log does.
func nroName(registry string) string {
	return strings.Replace(strings.ToUpper(registry), "RIPENCC", "RIPE NCC", 1)
}
