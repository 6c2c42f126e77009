package replay

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A saved result is this line, the 8-byte length and the SHA-256 of a summary,
// the summary, the lists of the ledger, the repairs, the remarks and the changes to review,
// and a state snapshot. In version 6 that is indexed, and the summary has the bulky buckets.
// Version 7 is the same, but that the name of a reference file follows those, and the state is indexed against it.
// A preface may come before any of those, with a line and a summary of its own: the Origin and the counts, and then the list of strays.
// Version 4 had only the newest changes to review, in its summary,
// and no remarks on swollen answers.
// Version 3 had no gaps, and version 2 no remarks. Version 1 had no lists, and held the
// other lists in its summary. A result of another Logic is read only to explain old findings, and by ForVerdicts.
const (
	prefaceHeader = "cadastre counts 1\n"
	sharingHeader = "cadastre replay 7\n"
	indexedHeader = "cadastre replay 6\n"
	savedHeader   = "cadastre replay 5\n"
	savedHeaderV4 = "cadastre replay 4\n"
	savedHeaderV3 = "cadastre replay 3\n"
	savedHeaderV2 = "cadastre replay 2\n"
	savedHeaderV1 = "cadastre replay 1\n"
)

// Save writes r for Load.
func (r *Result) Save(w io.Writer) error { return r.save(w, savedHeader, "", r.State.WriteSnapshot) }

func (r *Result) save(w io.Writer, header, reference string, writeState func(io.Writer) error) error {
	if r.outdated {
		return errors.New("a replay that another release saved can be read, but not saved again")
	}
	if err := r.savePreface(w); err != nil {
		return err
	}
	root := r.State.Root()
	b := append(root[:], r.digest[:]...)
	for _, n := range []uint64{r.Size, r.Changes, r.Reviewable, logicMark, uint64(r.Opened), uint64(len(r.bad))} {
		b = binary.AppendUvarint(b, n)
	}
	for _, bad := range r.bad {
		b = append(binary.AppendUvarint(b, bad.Index), byte(bad.N))
	}
	b = binary.AppendUvarint(b, uint64(len(r.Erasures)))
	for _, m := range r.Erasures {
		b = append(append(append(b, byte(m.Kind)), m.Holder[:]...), m.Hash[:]...)
		b = binary.AppendUvarint(b, m.Index)
	}
	b = append(codec.AppendBool(b, r.forgot), 0) // an empty list, where version 4 had the changes to review
	if b = r.Gaps.AppendTo(b); header >= indexedHeader {
		b = r.bulky.appendTo(b)
	}
	if header == sharingHeader {
		b = codec.AppendBytes(b, []byte(reference))
	}
	b = r.appendCount(b)
	if err := writeSummary(w, header, b); err != nil {
		return err
	}
	if err := cmp.Or(r.Ledger.Save(w), r.repairs.Save(w), r.remarks.Save(w), r.review.save(w)); err != nil {
		return err
	}
	return writeState(w)
}

func writeSummary(w io.Writer, header string, b []byte) error {
	sum := sha256.Sum256(b)
	head := append(binary.BigEndian.AppendUint64([]byte(header), uint64(len(b))), sum[:]...)
	_, err := w.Write(append(head, b...))
	return err
}

// readSummary is given the headers that may come next.
func readSummary(in io.Reader, headers ...string) (header string, b []byte, err error) {
	head := make([]byte, len(savedHeader)+8+sha256.Size)
	if _, err := io.ReadFull(in, head); err != nil {
		return "", nil, err
	}
	header, head = string(head[:len(savedHeader)]), head[len(savedHeader):]
	if !slices.Contains(headers, header) {
		return "", nil, fmt.Errorf("it does not begin with %q", savedHeader)
	}
	b, err = io.ReadAll(io.LimitReader(in, int64(binary.BigEndian.Uint64(head)&(1<<62-1))))
	if err == nil && sha256.Sum256(b) != [sha256.Size]byte(head[8:]) {
		err = errors.New("its checksum is wrong")
	}
	return header, b, err
}

// savePreface writes what bases need of r, if it has any of that.
func (r *Result) savePreface(w io.Writer) error {
	if r.counts == nil && r.Origin.Size == 0 {
		return nil
	}
	counts := cmp.Or(r.counts, new(holderCounts))
	b := counts.clean.Append(append(binary.AppendUvarint(nil, r.Origin.Size), r.Origin.Digest[:]...))
	if err := writeSummary(w, prefaceHeader, b); err != nil {
		return err
	}
	return counts.strays.Save(w)
}

func (r *Result) loadPreface(in *bufio.Reader, scratch string) error {
	if next, _ := in.Peek(len(prefaceHeader)); string(next) != prefaceHeader {
		return nil
	}
	_, b, err := readSummary(in, prefaceHeader)
	if err != nil {
		return err
	}
	summary, counts := codec.NewReader(b), new(holderCounts)
	r.Origin = trust.BaseID{Size: summary.Uint(), Digest: summary.Hash()}
	counts.clean, err = bases.ParseCounts(summary.Take(uint64(summary.Len())))
	if err = cmp.Or(summary.Finish(), err); err != nil {
		return err
	}
	if counts.strays, err = spill.Load(in, scratch); len(counts.clean) > 0 { // any counts have the pool's
		r.counts = counts
	}
	return err
}

// Logic is the version of all that an audit works out from a log. Raise it whenever a saved state, verdict,
// remark or check of seals may differ from what this program would find. Work of another version is done again.
const Logic = 4

// logicMark stands for Logic in a summary. Releases up to 0.11.0 had flags there, none above 1<<62.
const logicMark = 1<<62 + Logic

// sameVerdictsMark is that of the first Logic which differs from this one only in the changes that it lists for review.
const sameVerdictsMark = 1<<62 + 2

func (b buckets) appendTo(summary []byte) []byte {
	summary = binary.AppendUvarint(codec.AppendBool(summary, b != nil), uint64(len(b)))
	for _, prefix := range slices.SortedFunc(maps.Keys(b), number.Range.Compare) {
		summary = prefix.Append(summary)
	}
	return summary
}

func readBuckets(summary *codec.Reader) buckets {
	b, areKnown := buckets{}, summary.Bool()
	for range summary.Count(2) {
		b[summary.Range()] = true
	}
	if !areKnown {
		return nil
	}
	return b
}

// openState opens the indexed state that ends a file, of which so many bytes have been read ahead.
func openState(from io.Reader, ahead int, reference io.ReaderAt) (*state.State, error) {
	file, ok := from.(*io.SectionReader)
	if !ok {
		return nil, errors.New("an indexed one can be read only from a file")
	}
	offset, err := file.Seek(int64(-ahead), io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	return state.OpenIndexedAgainst(reference, file, offset, file.Size()-offset)
}

// Load reads what Save wrote. It notices damage, but trusts the writer.
func Load(in io.Reader) (*Result, error) { return LoadInto(in, "") }

// LoadInto is Load, with a directory like Machine.Scratch, which has any reference file that the state needs.
func LoadInto(in io.Reader, scratch string) (*Result, error) { return loadSaved(in, scratch, true) }

// LoadWithoutState is LoadInto for a Prior.From that is to spare only the checks of signatures.
func LoadWithoutState(in io.Reader, scratch string) (*Result, error) {
	return loadSaved(in, scratch, false)
}

func loadSaved(in io.Reader, scratch string, withState bool) (*Result, error) {
	result, err := load(in, scratch, withState)
	if err != nil {
		return nil, fmt.Errorf("reading a saved replay: %w", err)
	}
	return result, nil
}

func load(from io.Reader, scratch string, withState bool) (*Result, error) {
	in := bufio.NewReaderSize(from, 1<<20)
	result := new(Result)
	if err := result.loadPreface(in, scratch); err != nil {
		return nil, err
	}
	header, b, err := readSummary(in, sharingHeader, indexedHeader, savedHeader, savedHeaderV4, savedHeaderV3, savedHeaderV2, savedHeaderV1)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(b)
	root := r.Hash()
	result.digest, result.Size, result.Changes = r.Hash(), r.Uint(), r.Uint()
	result.Reviewable = r.Uint()
	mark := r.Uint()
	result.outdated = mark != logicMark || header < savedHeader
	result.judgedAlike = sameVerdictsMark <= mark && mark <= logicMark
	result.Opened = int(r.Uint())
	for range r.Count(2) {
		result.bad = append(result.bad, BadSignature{Index: r.Uint(), N: int(r.Byte())})
	}
	for range r.Count(66) {
		result.Erasures = append(result.Erasures, rules.Mark{Kind: rules.MarkKind(r.Byte()), Holder: r.Hash(), Hash: r.Hash(), Index: r.Uint()})
	}
	if header == savedHeaderV1 {
		err = result.loadListsV1(&r, scratch)
	} else {
		err = result.loadLists(&r, in, scratch)
	}
	if header >= savedHeaderV4 {
		result.Gaps = stage.ReadGaps(&r)
	}
	if header >= indexedHeader {
		result.bulky = readBuckets(&r)
	}
	var reference string
	if header == sharingHeader {
		reference = string(r.Bytes())
	}
	if header >= savedHeader {
		result.readCount(&r)
	}
	if err == nil && header >= savedHeaderV3 {
		result.remarks, err = spill.Load(in, scratch)
	}
	if err == nil && header >= savedHeader {
		result.review, err = loadReview(in, scratch)
	}
	if err = cmp.Or(r.Finish(), err); err != nil {
		return nil, err
	}
	if !withState {
		return result, nil
	}
	for line := range result.Ledger.Lines(0) {
		if code := line.Code(); code != 0 && code < entry.CodeAddNumbers {
			result.Disputes.Add(opOf(line.action))
		}
	}
	switch header {
	case sharingHeader:
		err = result.openShared(from, in.Buffered(), scratch, reference)
	case indexedHeader:
		result.State, err = openState(from, in.Buffered(), nil)
	default:
		result.State, err = state.ReadSnapshot(in)
	}
	if err != nil {
		return nil, err
	}
	if result.State.Root() != root {
		return nil, errors.New("its state is damaged")
	}
	return result, nil
}

func (r *Result) loadLists(summary *codec.Reader, in *bufio.Reader, scratch string) error {
	r.forgot, r.review = summary.Bool(), reviewOf(readActions(summary))
	ledger, err := LoadLedger(in, scratch)
	if err != nil {
		return err
	}
	r.repairs, err = spill.Load(in, scratch)
	return cmp.Or(err, r.setLedger(ledger))
}

func (r *Result) loadListsV1(summary *codec.Reader, scratch string) error {
	verdicts, err := verdict.ParseList(summary.Bytes())
	skipped, ledger := readActions(summary), newLedger(scratch)
	for i := range min(len(verdicts), len(skipped)) {
		ledger.add(&verdicts[i], appendWhole(nil, skipped[i]))
	}
	r.review, r.repairs = reviewOf(readActions(summary)), spill.New(scratch)
	for _, a := range readActions(summary) {
		r.repairs.Add(a.Index, appendWhole(nil, a))
	}
	return cmp.Or(err, r.repairs.Err(), r.setLedger(ledger))
}

func readActions(r *codec.Reader) []Action {
	actions := make([]Action, r.Count(3))
	for i := range actions {
		actions[i] = readAction(r, r.Uint())
	}
	return actions
}
