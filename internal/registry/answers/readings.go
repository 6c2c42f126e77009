package answers

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// OtherReadings returns what else a reader may have meant by text, which was taken for a handle or for numbers.
// It refuses what may be the start of an identity, unless "holder:" says that it is a handle.
func OtherReadings(ctx context.Context, c *client.Client, text, handle string, numbers number.Range) ([]names.Reading, error) {
	if names.IsShort(handle) {
		if text = strings.TrimSpace(text); state.HolderName(text) != text {
			return names.Directory{}.Readings(handle, names.Holder), nil
		}
		_, err := c.Holder(ctx, handle)
		return nil, err
	}
	if !numbers.Valid() {
		return nil, nil
	}
	var d names.Directory
	// Imports give such handles. No other that reads as numbers is regular, so none is worth a request.
	if _, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32); err == nil {
		a, err := c.Lookup(ctx, state.Query{Kind: state.QueryHolder, Handle: strings.TrimSpace(text), Limit: 1})
		if err != nil {
			return nil, err
		}
		d.Handles = func(string) []entry.HolderID { return names.Answered(a.Answer) }
	}
	return slices.DeleteFunc(d.Readings(text, names.Holder|names.Numbers), func(r names.Reading) bool { return r.Range == numbers }), nil
}

// AlsoMeans words one of OtherReadings.
func AlsoMeans(text string, taken number.Range, other names.Reading) string {
	means := "a handle"
	if taken.Valid() {
		means = taken.String()
	}
	return strconv.Quote(text) + " is taken for " + means + ". It can also mean " + other.String() + "."
}
