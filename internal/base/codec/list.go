package codec

import (
	"bytes"
	"encoding/json"
	"io"
	"slices"

	"meridian.example/cadastre/internal/base/parallel"
)

// A List is a key of a JSON object, and what writes its items.
type List struct {
	key   string
	write func(io.Writer) error
}

// ListOf returns one that may run to millions of items, and so is encoded on all cores, a part at a time.
func ListOf[T any](key string, items []T) List {
	return List{key, func(w io.Writer) error {
		var separator []byte
		return parallel.InOrder(slices.Values(items), func(part []T) ([]byte, error) { return json.Marshal(part) }, func(b []byte) error {
			_, err := w.Write(append(separator, b[1:len(b)-1]...))
			separator = []byte{','}
			return err
		})
	}}
}

// WriteJSONWithLists writes object, which has some keys but not theirs, as a line of JSON that ends with the lists.
func WriteJSONWithLists(w io.Writer, object any, lists ...List) error {
	b, err := json.Marshal(object)
	if err != nil {
		return err
	}
	b = bytes.TrimSuffix(b, []byte("}"))
	for _, list := range lists {
		if _, err := w.Write(append(b, `,"`+list.key+`":[`...)); err != nil {
			return err
		}
		if err := list.write(w); err != nil {
			return err
		}
		b = []byte("]")
	}
	_, err = w.Write(append(b, "}\n"...))
	return err
}
