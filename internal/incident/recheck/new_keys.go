package recheck

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// CheckNewKeys refuses a new epoch's log key or registrar's key if the log ever gave it to the
// registrar. The state does not show a key that a quarantined change gave, and the intruder has
// that one for certain.
func CheckNewKeys(r *replay.Result, logKey sig.PublicKey, pool entry.Setup) error {
	pool.Contacts = append(slices.Clip(pool.Contacts), entry.Contact{Key: logKey})
	if err := trust.CheckNeverRegistrar(r.State, pool); err != nil {
		return err
	}
	isNew := map[sig.PublicKey]bool{}
	for _, c := range pool.Contacts {
		isNew[c.Key] = true
	}
	var decoder entry.Decoder
	var change entry.Change
	for line := range r.Ledger.Lines(0) {
		givesKeys := line.Code().AddsContact() || line.Code() == entry.CodeBindKeys
		if !givesKeys || !line.Decode(&decoder, &change) {
			continue
		}
		for _, key := range keysForRegistrar(change.Op) {
			if isNew[key] {
				return fmt.Errorf("entry %d, a quarantined change, gave the registrar the key %s, so the intruder may have it: make a new one with `cadastre key new`", line.Index, key)
			}
		}
	}
	return r.Ledger.Err()
}

func keysForRegistrar(op entry.Op) (keys []sig.PublicKey) {
	switch op := op.(type) {
	case *entry.AddContact:
		if op.Holder == entry.Pool {
			keys = append(keys, op.Contact.Key)
		}
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			if b.Holder == entry.Pool {
				keys = append(keys, b.Key)
			}
		}
	}
	return keys
}
