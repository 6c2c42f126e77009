package replay

import (
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// LateOrders returns the test of rules.IsLateOrder for a remark, against every order that was logged before it.
func (r *Result) LateOrders() func(*Remark) bool {
	// Only the trustees can sign orders, so no flood fills this.
	byRecord := sync.OnceValue(func() map[entry.Name][]Action {
		orders := map[entry.Name][]Action{}
		for remark := range r.Remarks(0) {
			if remark.RecordOrder {
				order := remark.Action()
				orders[recordOf(order)] = append(orders[recordOf(order)], order)
			}
		}
		return orders
	})
	return func(remark *Remark) bool {
		if !remark.RecordOrder {
			return false
		}
		order := remark.Action()
		return slices.ContainsFunc(byRecord()[recordOf(order)], func(other Action) bool {
			return other.Index < order.Index && rules.IsLateOrder(order.Change, other.Change)
		})
	}
}

func recordOf(order Action) entry.Name { return order.Change.Op.(*entry.RecordOp).Name }
