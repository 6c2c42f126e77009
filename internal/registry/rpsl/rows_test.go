package rpsl

import (
	"testing"

	"meridian.example/cadastre/number"
)

func FuzzRowsCoverTheirRecordOnce(f *testing.F) {
	f.Add("|A|x\n10.0.0.0\n10.0.2.0\n10.0.1.0\n10.0.3.0/24\nAS1\n\n10.0.3.255\n11.0.0.0")
	record, _ := number.Parse("10.0.0.0/22")
	f.Fuzz(func(t *testing.T, tail string) {
		rows := CutIntoRows(record, tail+"\n")
		whole := rows[0].First == record.First && rows[len(rows)-1].Last == record.Last
		for i, row := range rows {
			whole = whole && row.Valid() && (i == 0 || rows[i-1].Abuts(row))
		}
		if !whole {
			t.Errorf("the rows are %v", rows)
		}
	})
}
