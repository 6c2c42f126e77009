// Package memberkeys keeps the order by which a recovery gives members new keys. Trustees sign it with the record.
package memberkeys

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// File, in a recovery's directory, is the order that gives members new keys.
const File = "member-keys.change"

// Parse reads HOLDER=KEY.
func Parse(pair string) (ceremony.MemberKey, error) {
	holder, text, ok := strings.Cut(pair, "=")
	if !ok {
		return ceremony.MemberKey{}, fmt.Errorf("--member-key: %.100q is not HOLDER=KEY", pair)
	}
	key, err := sig.ParsePublicKey(text)
	if err == nil {
		err = key.CheckUsable()
	}
	if err != nil {
		return ceremony.MemberKey{}, fmt.Errorf("--member-key %.80q: %w", holder, err)
	}
	return ceremony.MemberKey{Holder: holder, Key: key}, nil
}

// Gather drafts the order on members' keys, adds the signatures that have come
// with the record's, and saves it. If the record is in a file awaiting signatures, the order
// goes in that file too, if it fits. The result is nil if there is no order. recovered, the record's state, may be nil.
// With an error that wraps ceremony.ErrOtherOrder, all that has still been done.
func Gather(dir string, members []ceremony.MemberKey, record *trust.Record, recovered *state.State, from ceremony.Signatures, awaiting string) (client.Bundle, error) {
	asRead := *record // a trustee may have signed the directory's own file
	copies := slices.Concat([]trust.Statement{&asRead}, from.Copies, from.Returned)
	order, err := gather(dir, members, record, recovered, from, awaiting)
	for i := 0; i < len(copies) && err == nil; i++ {
		err = ceremony.CheckCopy(record, order, copies[i])
	}
	return order, err
}

func gather(dir string, members []ceremony.MemberKey, record *trust.Record, recovered *state.State, from ceremony.Signatures, awaiting string) (client.Bundle, error) {
	order, err := savedOrder(dir, record)
	if err != nil || order == nil && len(members) == 0 {
		return nil, err
	}
	if recovered == nil && needsState(order, members, record) {
		if recovered, err = recoveredState(dir, record); err != nil {
			return nil, err
		}
	}
	if len(members) > 0 && recovered != nil {
		drafted, err := ceremony.DraftOrder(record, recovered, members)
		if err != nil {
			return nil, err
		}
		// Releases up to 0.11.0 made one change for all holders, which trustees may be signing.
		if order == nil || order[0].Stamp != drafted[0].Stamp || !sameBindings(ceremony.Bindings(order...), ceremony.Bindings(drafted...)) {
			order = drafted
		}
	}
	if len(members) > 0 {
		for _, trustee := range from.AtHand {
			if err := trustee.Key.Use(order.Sign); err != nil {
				return nil, err
			}
		}
	}
	// A trustee may have signed the directory's own file.
	for _, s := range slices.Concat([]trust.Statement{record}, from.Copies, from.Returned) {
		if signed := ceremony.Enclosed(s); ceremony.SameOrder(signed, order) {
			ceremony.KeepTrustees(record, signed)
			err = errors.Join(err, order.Merge(signed))
		}
	}
	ceremony.KeepTrustees(record, order)
	if err := errors.Join(err, durable.WriteFile(filepath.Join(dir, File), marshalOrder(order), 0o644)); err != nil || awaiting == "" {
		return order, err
	}
	isOnItsWay := ceremony.SameOrder(ceremony.Enclosed(record), order)
	if err = ceremony.Enclose(record, order, recovered); err == nil && !isOnItsWay && !preflight.Carries(record) {
		err = ceremony.Enclose(record, nil, recovered)
	}
	if err != nil {
		return nil, err
	}
	return order, durable.WriteFile(awaiting, trust.MarshalDraft(record), 0o644)
}

// savedOrder returns the record's order in dir, or nil.
func savedOrder(dir string, record *trust.Record) (client.Bundle, error) {
	order, err := durable.Load(filepath.Join(dir, File), parseOrder)
	if err != nil || order != nil && order[0].Context != record.Context() {
		return nil, err // it is of another recovery, or of a draft with another log key
	}
	return order, nil
}

// needsState reports whether an order is to be drafted or proven. One that travels with the record has its proofs.
func needsState(order client.Bundle, members []ceremony.MemberKey, record *trust.Record) bool {
	if order == nil {
		return len(members) > 0
	}
	return !ceremony.SameOrder(ceremony.Enclosed(record), order) || !givesKeys(order, members)
}

// StateFor returns the record's state if Gather will need it, and otherwise nil. It fails if dir does not hold that state.
func StateFor(dir string, members []ceremony.MemberKey, record *trust.Record) (*state.State, error) {
	if order, damage := savedOrder(dir, record); damage == nil && needsState(order, members, record) { // Gather reports the damage
		return recoveredState(dir, record)
	}
	return nil, nil
}

// marshalOrder writes a single change as such, and not as a bundle.
func marshalOrder(order client.Bundle) []byte {
	if len(order) == 1 {
		return order[0].Marshal()
	}
	return order.Marshal()
}

func parseOrder(file []byte) (client.Bundle, error) {
	if client.IsBundle(file) {
		return client.ParseBundle(file)
	}
	change, err := client.ParseChange(file)
	return client.Bundle{change}, err
}

func sameBindings(a, b []entry.Binding) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(binding entry.Binding) bool { return !slices.Contains(b, binding) })
}

// givesKeys reports whether an order is the one that these keys, if any, ask for.
func givesKeys(order client.Bundle, members []ceremony.MemberKey) bool {
	unmet := slices.Clone(members)
	for _, change := range order {
		handles := map[entry.HolderID]string{}
		for _, b := range ceremony.Bindings(change) {
			if n := len(handles); b.Replaces() && n < len(change.Handles) {
				handles[b.Holder] = change.Handles[n]
			}
			i := slices.IndexFunc(unmet, func(m ceremony.MemberKey) bool {
				return b.Key == m.Key && m.IsFor(b.Holder, handles[b.Holder])
			})
			if i >= 0 {
				unmet = slices.Delete(unmet, i, i+1)
			} else if !b.Replaces() {
				return len(members) == 0
			}
		}
	}
	return len(unmet) == 0
}

// recoveredState reads the state with the record's root from a recovery's directory.
func recoveredState(dir string, record *trust.Record) (*state.State, error) {
	// The findings may be the monitor's by now.
	if s, err := explain.SeedState(dir, record.Head, record.QuarantineRoot); err == nil && s.Root() == record.StateRoot {
		return s, nil
	}
	c, err := explain.Open(dir)
	if err != nil {
		return nil, err
	}
	s, err := c.State(dir)
	if err != nil {
		return nil, err
	}
	if s.Root() != record.StateRoot {
		s = recheck.Recovered(s, record)
	}
	if s.Root() != record.StateRoot {
		return nil, fmt.Errorf("an audit has replaced the record's state in %s: run this again, with no audit running there", dir)
	}
	return s, nil
}
