package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// RefuseNull is for a file that StrictJSON has read. Package json passes over a null, which
// leaves a number at 0 and a list empty, so a script's missing value would pass for a real one.
func RefuseNull(file []byte) error {
	file = bytes.TrimPrefix(file, byteOrderMark)
	d := json.NewDecoder(bytes.NewReader(file))
	d.UseNumber()
	for {
		token, err := d.Token()
		if err != nil {
			return nil // the end, since StrictJSON has refused all else
		}
		if token == nil {
			return fmt.Errorf("line %d: null stands for no value: give one, or leave the item out", lineAt(file, d.InputOffset()))
		}
	}
}
