package assign

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
)

// MaxFileBytes is the largest file that a caller should hand to Parse.
const MaxFileBytes = 128 << 20

const rangeColumn = "range"

// A Row is one assignment as the file wants it.
type Row struct {
	Line  int
	Range number.Range
	// Bare means that the file gives one number, with no length and no end.
	Bare bool
	// Fields has every column. An empty value means that the field is absent.
	Fields map[string]string
}

// Parse reads a table whose first row names the columns: "range", and a field
// for each other. Cells are parted by commas, semicolons or tabs, whichever the
// first row uses. Blanks around a cell, and empty rows, are ignored.
func Parse(file []byte) ([]Row, error) {
	file, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), file)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(file, []byte("\n")) { // as Excel's "CSV (Macintosh)" ends lines
		file = bytes.ReplaceAll(file, []byte("\r"), []byte("\n"))
	}
	t, err := openTable(file)
	if err != nil {
		return nil, err
	}
	var rows []Row
	lines := map[number.Range]int{}
	for {
		cells, line, err := t.next()
		if errors.Is(err, io.EOF) {
			return rows, nil
		}
		if err != nil {
			return nil, err
		}
		row, err := t.row(cells)
		if earlier, repeated := lines[row.Range]; err == nil && repeated {
			err = fmt.Errorf("%s is also on line %d; keep one of them", row.Range, earlier)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		row.Line, lines[row.Range] = line, line
		rows = append(rows, row)
	}
}

type table struct {
	reader  *csv.Reader
	columns []string
}

func openTable(file []byte) (*table, error) {
	for _, separator := range ",;\t" {
		t := &table{reader: csv.NewReader(bytes.NewReader(file))}
		t.reader.Comma = separator
		t.reader.FieldsPerRecord = -1
		t.reader.TrimLeadingSpace = separator != '\t'
		cells, line, _ := t.next()                                                                     // under the wrong separator it may not parse
		if len(cells) > 0 && strings.HasPrefix(strings.ToLower(strings.TrimSpace(cells[0])), "sep=") { // Excel's hint above the names
			cells, line, _ = t.next()
		}
		t.columns = columnNames(cells)
		if slices.Contains(t.columns, rangeColumn) {
			if err := t.checkColumns(); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			}
			return t, nil
		}
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(file), []byte("\n"))
	return nil, fmt.Errorf("the first row must name the columns, as in \"range,netname,country\", but it is %.60q; remove anything above the names, and save the file as CSV",
		bytes.TrimSpace(first))
}

// columnNames turns headings such as "Abuse Mailbox" into field names.
func columnNames(headings []string) (names []string) {
	for _, heading := range headings {
		names = append(names, strings.Join(strings.FieldsFunc(strings.ToLower(strings.TrimSpace(heading)), isGap), "-"))
	}
	return names
}

func isGap(r rune) bool { return r == ' ' || r == '_' || r == '\u00a0' }

func (t *table) checkColumns() error {
	for i, name := range t.columns {
		if name == "" {
			continue
		}
		if slices.Index(t.columns, name) < i {
			return fmt.Errorf("two columns are named %q; for several values, put them on separate lines of one cell", name)
		}
		if err := entry.NewFields(map[string]string{name: ""}).Check(); err != nil {
			return fmt.Errorf("column %d: %w", i+1, err)
		}
	}
	return nil
}

// next returns the next row that is not empty.
func (t *table) next() (cells []string, line int, err error) {
	for !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
		cells, err = t.reader.Read()
		if errors.Is(err, csv.ErrBareQuote) || errors.Is(err, csv.ErrQuote) {
			return nil, 0, fmt.Errorf(`%w; put the whole cell in quotes and double those inside it, as in "19"" rack"`, err)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	line, _ = t.reader.FieldPos(0)
	return cells, line, nil
}

func (t *table) row(cells []string) (row Row, err error) {
	if err := t.checkQuotes(cells); err != nil {
		return row, err
	}
	// Not before the check, since a quote that ends its line leaves only that line's end to find.
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	row.Fields = map[string]string{}
	for i := range max(len(cells), len(t.columns)) {
		switch named := i < len(t.columns) && t.columns[i] != ""; {
		case named && i >= len(cells):
			// Taking the missing cells as empty would remove fields from a file cut short.
			return row, fmt.Errorf("it ends before column %q; give every row a cell for each column", t.columns[i])
		case named && !utf8.ValidString(cells[i]):
			return row, fmt.Errorf("column %q is not UTF-8; save the file as \"CSV UTF-8\"", t.columns[i])
		case named:
			row.Fields[t.columns[i]] = cells[i]
		case i < len(cells) && cells[i] != "":
			return row, fmt.Errorf("cell %d, %.40q, has no column name; name it, or quote a value that holds a %q", i+1, cells[i], t.reader.Comma)
		}
	}
	if row.Range, err = number.Parse(row.Fields[rangeColumn]); err != nil {
		return row, err
	}
	row.Bare = row.Range.First == row.Range.Last && !strings.ContainsAny(row.Fields[rangeColumn], "/-")
	delete(row.Fields, rangeColumn)
	return row, cmp.Or(t.checkExtent(row), entry.NewFields(row.Fields).Check())
}

var sizeOrLength = regexp.MustCompile(`^/? *[0-9][0-9,. ]*$`)

// checkExtent finds a row whose range is only its start, with the mask, size or end in
// another column. It goes by the cells, since such columns have names without number.
func (t *table) checkExtent(row Row) error {
	if !row.Bare {
		return nil
	}
	for _, name := range t.columns {
		cell := row.Fields[name]
		if cell == "" || fields.Numbers.Known(name) && name != "assignment-size" {
			continue
		}
		if end, err := number.Parse(cell); err == nil && end.Family == row.Range.Family || sizeOrLength.MatchString(cell) {
			return fmt.Errorf("its range is the one number %s, and column %q has %.40q, which may be its mask, size or end; %s", row.Range, name, cell, spellOut(row.Range))
		}
	}
	return nil
}

// spellOut says how to write a range that starts at r so that there is no doubt.
func spellOut(r number.Range) string {
	return fmt.Sprintf("write the whole range in the column %q, as START/LENGTH or START-END, or %s-%[2]s if one number is meant", rangeColumn, r.Family.Format(r.First))
}

// checkQuotes finds rows that a stray quote has drawn into one cell. That is
// valid CSV, but their assignments would count as unlisted, and be pruned.
func (t *table) checkQuotes(cells []string) error {
	rangeAt := slices.Index(t.columns, rangeColumn)
	for column, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		for i, line := range strings.Split(cell, "\n") {
			parts := strings.Split(line, string(t.reader.Comma))
			at := rangeAt
			if i == 0 {
				at -= column // the cell's first line starts in its own column
			}
			if len(parts) < 2 || at < 0 || at >= len(parts) {
				continue
			}
			if r, err := number.Parse(strings.TrimSpace(parts[at])); err == nil {
				return fmt.Errorf("cell %d runs over several lines and holds what looks like the row of %s; close the quote that opens it", column+1, r)
			}
		}
	}
	return nil
}
