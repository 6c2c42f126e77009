// Command measure compares the options of journal/dense-coding.md. It is a trial, and not for release.
//
//	measure [-real DUMP] [-options] log DIR FIRSTCHUNK CHUNKS
//	measure [-real DUMP] [-options] state PAIRS
//	measure [-options] import MANIFEST
//	measure pairs SNAPSHOT PAIRS
package main

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	arith "meridian.example/cadastre/_trial/arith"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cpu() float64 {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

var (
	real    = flag.String("real", "", "an RPSL dump whose values replace the fields; clocks become uneven too")
	options = flag.Bool("options", false, "measure the other options too")
	profile = flag.String("profile", "", "")
	sums    = map[string]float64{}
	mu      sync.Mutex
	objects []map[string]string
)

func add[N int | float64](name string, n N) { mu.Lock(); sums[name] += float64(n); mu.Unlock() }

func timed(name string, f func()) { began := cpu(); f(); add("cpu: "+name, (cpu()-began)*1e6) }

func each(n int, f func(int)) {
	var g errgroup.Group
	g.SetLimit(4)
	for i := range n {
		g.Go(func() error { f(i); return nil })
	}
	_ = g.Wait()
}

func main() {
	flag.Parse()
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	if *real != "" {
		for text := range strings.SplitSeq(string(must(io.ReadAll(must(gzip.NewReader(must(os.Open(*real))))))), "\n\n") {
			o := map[string]string{}
			for _, line := range strings.Split(text, "\n")[1:] {
				name, value, _ := strings.Cut(line, ":")
				if !utf8.ValidString(value) {
					var runes []rune
					for _, b := range []byte(value) {
						runes = append(runes, rune(b))
					}
					value = string(runes)
				}
				if value = strings.TrimSpace(value); value != "" && name != "source" && entry.NewFields(map[string]string{name: value}).Check() == nil {
					o[name] = value
				}
			}
			if len(o) > 0 {
				objects = append(objects, o)
			}
		}
	}
	switch a := flag.Args(); a[0] {
	case "pairs":
		f := must(os.Create(a[2]))
		must(0, must(state.ReadSnapshot(bufio.NewReader(must(os.Open(a[1]))))).WritePairs(f))
	case "import":
		pieces(imported(a[1]))
	case "state":
		pieces(must(os.ReadFile(a[1])))
	case "log":
		chunks(segment.NewDir(a[1]), must(strconv.ParseUint(a[2], 10, 64)), must(strconv.Atoi(a[3])))
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if sums[name] > 5e3 {
			fmt.Printf("%-40s %10.3f M %8.3f each\n", name, sums[name]/1e6, sums[name]/sums["changes"])
		}
	}
}

// uneven gives a chunk real values, and clocks of bursts and lulls, each signer's off by its own skew.
func uneven(n uint64, entries [][]byte) [][]byte {
	r, now := rand.New(rand.NewPCG(n, 1)), float64(1.7e15+n*2e10)
	var pace float64
	for i, b := range entries {
		c, err := entry.ParseChange(b)
		if err != nil {
			continue
		}
		if pace == 0 || r.IntN(50) == 0 {
			pace = 1e5 * math.Exp(2*r.NormFloat64())
		}
		now += pace * r.ExpFloat64()
		skew := rand.New(rand.NewPCG(binary.BigEndian.Uint64(c.Signatures[0].Key[:]), 2))
		c.Stamp.Seq = uint64(now - 2e5*r.ExpFloat64() + skew.NormFloat64()*[]float64{1e4, 1e4, 1e5, 3e6}[skew.IntN(4)])
		if op, ok := c.Op.(*entry.RecordOp); ok && len(op.Fields) > 0 {
			o := objects[r.IntN(len(objects))]
			if op.Action == entry.CodeEditRecord {
				name := slices.Sorted(maps.Keys(o))[r.IntN(len(o))]
				o = map[string]string{name: o[name]}
			}
			op.Fields = entry.NewFields(o)
		}
		entries[i] = c.Bytes()
	}
	return entries
}

var best = must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4)))

func note(prefix string, coded []byte) {
	add("ALL library columns", len(coded))
	if *options {
		add("ALL same columns, adaptive coder", len(coded))
		add("ALL same columns, zstd alone", len(coded))
	}
	dense.Sizes(coded, func(part string, plain []byte, packed int) {
		if strings.HasPrefix(part, "blob") {
			add(part, packed)
		}
		if *options && len(plain) < 2<<20 {
			add("ALL same columns, adaptive coder", min(packed, arith.Adaptive(plain))-packed)
			if len(plain) > 2000 {
				add("ALL same columns, zstd alone", min(len(plain), len(best.EncodeAll(plain, nil)))-packed)
			}
		}
	}, func(part string, n int) { add(prefix+part, n) })
}

func chunks(dir *segment.Dir, first uint64, count int) {
	read := func(i int) (uint64, [][]byte) {
		n, p := first+uint64(i), new(segment.Packed)
		roots, _, err := dir.Roots(n / segment.Chunks)
		must(0, err)
		must(0, dir.Pack(n, roots[n%segment.Chunks], p))
		entries := must(p.Decode(new(segment.Buffer)))
		if *real != "" {
			entries = uneven(n, entries)
		}
		return n * segment.ChunkSize, entries
	}
	var s dense.Survey
	for i := range count {
		at, entries := read(i)
		timed("survey", func() { s.AddChunk(at, entries) })
	}
	var prelude []byte
	var p *dense.Prelude
	timed("survey", func() { prelude = s.Prelude() })
	timed("read prelude", func() { p = must(dense.ReadPrelude(prelude)) })
	s = dense.Survey{}
	note("prelude: ", prelude)
	add("prelude", len(prelude))
	for i := range count {
		at, entries := read(i)
		var coded []byte
		timed("encode and check", func() { coded = must(p.EncodeChunk(at, entries)) })
		timed("decode", func() { must(p.DecodeChunk(at, len(entries), coded)) })
		note("part: ", coded)
		for _, e := range entries {
			if entry.TypeOf(e) == entry.TypeChange {
				add("changes", 1)
			}
		}
	}
	if !*options {
		return
	}
	for i := 0; i < count; i += segment.Chunks {
		tmp := must(os.MkdirTemp("", "measure"))
		w := must(segment.NewWriter(tmp, (first+uint64(i))/segment.Chunks))
		for k := i; k < min(count, i+segment.Chunks); k++ {
			at, entries := read(k)
			must(w.Add(at/segment.ChunkSize, entries, nil))
		}
		must(0, w.Commit())
		add("ALL stored", int(must(os.Stat(tmp+"/"+segment.Name((first+uint64(i))/segment.Chunks))).Size()))
		os.RemoveAll(tmp)
	}
	// The text alone, by Zstandard, with a megabyte of earlier values for its dictionary.
	values := func(entries [][]byte) (b []byte) {
		for _, e := range entries {
			if c, err := entry.ParseChange(e); err == nil {
				if op, ok := c.Op.(*entry.RecordOp); ok {
					for _, v := range op.Fields.All() {
						b = append(append(b, v...), 0)
					}
				}
			}
		}
		return b
	}
	_, sample := read(1)
	dictionary := values(sample)
	dictionary = dictionary[:min(len(dictionary), 1<<20)]
	add("text by zstd with a dictionary", len(best.EncodeAll(dictionary, nil)))
	z := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1), zstd.WithEncoderDictRaw(1, dictionary)))
	for i := 0; i < count; i += 16 {
		_, entries := read(i)
		add("text by zstd with a dictionary", 16*len(z.EncodeAll(values(entries), nil)))
	}
	old := new(arith.Prelude)
	for i := range count {
		at, entries := read(i)
		timed("trial survey", func() { old.Add(at, entries) })
	}
	timed("trial survey", func() { prelude = old.Finish() })
	add("ALL trial", len(prelude))
	add("trial: prelude", len(prelude))
	reader := must(arith.ReadPrelude(prelude))
	for i := range count {
		at, entries := read(i)
		var coded []byte
		var parts arith.Parts
		timed("trial encode", func() { coded = old.Encode(at, entries, &parts) })
		timed("trial decode", func() { reader.Decode(at, len(entries), coded) })
		add("ALL trial", len(coded))
		for k, bits := range parts {
			add("trial: "+arith.PartNames[k], int(bits/8))
		}
	}
}

func pieces(stream []byte) {
	list := slices.Collect(slices.Chunk(stream, 4<<20))
	for b := stream; len(b) > 0; {
		k := 2 + (int(binary.BigEndian.Uint16(b))+7)/8
		n := k + 4 + int(binary.BigEndian.Uint32(b[k:]))
		sums[fmt.Sprintf("space %02x: plain", b[2])] += float64(n)
		sums[fmt.Sprintf("space %02x: count", b[2])]++
		b = b[n:]
	}
	var s dense.Survey
	var prelude []byte
	timed("survey", func() {
		for _, piece := range list {
			s.AddPiece(piece)
		}
		prelude = s.Prelude()
	})
	s = dense.Survey{}
	p, coded := must(dense.ReadPrelude(prelude)), make([][]byte, len(list))
	note("prelude: ", prelude)
	add("prelude", len(prelude))
	add("plain", len(stream))
	add("changes", len(stream)/100)
	timed("encode and check", func() { each(len(list), func(i int) { coded[i] = must(p.EncodePiece(list[i])) }) })
	timed("decode", func() { each(len(list), func(i int) { must(p.DecodePiece(len(list[i]), coded[i])) }) })
	each(len(list), func(i int) { note("part: ", coded[i]) })
	if !*options {
		return
	}
	each(len(list), func(i int) { add("ALL as sent today", len(packing.PackTight(list[i]))) })
	old := new(arith.StatePrelude)
	var cuts [][2]int
	timed("trial survey", func() { cuts = old.Cuts(stream, 4<<20); prelude = old.Finish() })
	add("ALL trial", len(prelude))
	reader := must(arith.ReadStatePrelude(prelude))
	timed("trial encode", func() {
		each(len(list), func(i int) {
			var parts arith.Parts
			coded[i] = old.Encode(list[i], cuts[i], &parts)
			add("ALL trial", len(coded[i]))
			for k, bits := range parts {
				add("trial: "+arith.PartNames[k], int(bits/8))
			}
		})
	})
	timed("trial decode", func() {
		each(len(list), func(i int) {
			if !bytes.Equal(reader.Decode(coded[i]), list[i]) {
				panic("differs")
			}
		})
	})
}

// imported returns the pairs of a registry that was founded with a manifest.
func imported(path string) []byte {
	var chunks [][]byte
	_, b, _ := bytes.Cut(must(os.ReadFile(path)), []byte("\n"))
	for b = b[32:]; len(b) > 0; b = b[2+len(chunks[len(chunks)-1]):] {
		chunks = append(chunks, b[2:][:binary.BigEndian.Uint16(b)])
	}
	x := state.Empty().Begin()
	x.PutMeta(rules.Meta{Version: rules.Version, NextImport: entry.ImportHash(chunks[0])})
	for i, b := range chunks {
		if fault := rules.Import(x, uint64(i+1), b); fault != 0 {
			panic(fault)
		}
	}
	var pairs bytes.Buffer
	must(0, x.Commit().WritePairs(&pairs))
	return pairs.Bytes()
}
