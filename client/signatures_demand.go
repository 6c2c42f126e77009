package client

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/keyring"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// bearsOnDemand reports whether op writes a holder's demand, or removes a field. That raises the holder's floor, which can supersede such a write.
func bearsOnDemand(op entry.Op) bool {
	set, ok := op.(*entry.SetFields)
	if !ok {
		return false
	}
	for name, value := range set.Fields.All() {
		if name == routes.FieldThreshold || value == "" {
			return true
		}
	}
	return false
}

// demandBefore returns no less than a holder's demand just before an entry, given its steps in the log's order.
// Every higher demand counts, but a lower one only if it surely took effect and is regular.
func demandBefore(index uint64, id entry.HolderID, chain *trust.Chain, steps []keyring.Step) int {
	ring, epochs, demand := keyring.New(id), chain.Effects(), 1
	var written uint64 // the last step that wrote the holder's fields
	for _, step := range steps {
		if step.Index >= index {
			break
		}
		ring.Open(epochs, step.Index)
		change, asked := step.Change, rules.DemandIn(step.Change.Op)
		epoch := signers.EpochAt(chain, step.Index)
		isFresh := written < change.Stamp.Seen && change.Stamp.Seen <= step.Index && change.Context == epoch.Context
		if asked > demand || isFresh && !step.SetAside && mayLower(ring, epoch, step, demand) {
			demand = asked
		}
		if code := change.Op.Code(); code == entry.CodeSetFields || code == entry.CodeEnrol {
			written = step.Index
		}
		ring.Take(&step)
	}
	return demand
}

// mayLower reports whether a step writes the demand and nothing else, by an order, or with an editor's key and as many keys as are demanded.
func mayLower(ring *keyring.Ring, epoch *trust.Epoch, step keyring.Step, demand int) bool {
	set, ok := step.Change.Op.(*entry.SetFields)
	if !ok || !slices.Equal(slices.Collect(maps.Keys(set.Fields.Map())), []string{routes.FieldThreshold}) {
		return false
	}
	holder := ring.Holder()
	// Before version 4 an order on any other field could outrank it, and so can such an order that it has not seen.
	if holder.LastResort && signers.Quorum(epoch, step.Signers) && epoch.Config.Rules >= 4 && step.Change.Stamp.Seen > epoch.Record.Head.Size {
		return true
	}
	return countSigned(holder, entry.RoleEdit, step.Signers) > 0 && countSigned(holder, entry.AllRoles, step.Signers) >= demand
}
