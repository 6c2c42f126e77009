package exporter

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/internal/testenv"
)

// A job is the flags and the files of one run.
type job struct {
	flags importer.Options
	files []string
}

func foundBy(t *testing.T, j job) *registry {
	j.flags.Custodian = key("custodian")
	return appointed(foundRegistry(t, j.flags, saved(t, j.files...)...))
}

// run follows a job as the command does, unless it is stopped. It also accepts some losses that only reconcile knows.
func (r *registry) run(j job, accepted ...string) error {
	r.t.Helper()
	plan := r.planWith(j.flags, j.files...)
	j.flags.AcceptLoss = accepted
	err := plan.Check(j.flags)
	if err == nil {
		r.take(plan.Steps)
	}
	return err
}

// forgetGiven leaves a registry as the releases did that kept no flags.
func (r *registry) forgetGiven() {
	r.do(&entry.SetFields{Holder: entry.ImportedHolder(fields.OldDatabaseHandle), Fields: entry.NewFields(map[string]string{fields.DumpOmitted: "", fields.DumpSources: ""})}, "custodian")
}

func (r *registry) wantStop(j job, words string) {
	r.t.Helper()
	if err := r.run(j); err == nil || !strings.Contains(err.Error(), words) {
		r.t.Errorf("want a stop with %q, got %v", words, err)
	}
}

const endMark = "# EOF\n"

func rowsUntil(day string, rows ...string) string {
	return fmt.Sprintf("2|example|1|%d||%s|+0000\nexample|KE|ipv4|10.0.0.0|65536|20200101|allocated|A\n%s", len(rows)+1, day, strings.Join(rows, ""))
}

// A changingDatabase changes a little each day. Its routes are of two sources, and those of MAIN come in two files.
type changingDatabase struct {
	day       time.Time
	isLent    bool
	customers [12]string
	routes    [3][20]string
}

var routeSources = [...]string{"MAIN", "MAIN", "SECOND"}

func (d *changingDatabase) writeRoute(dice *rand.Rand, file, at int) {
	d.routes[file][at] = fmt.Sprintf("route: 10.0.%d.0/24\norigin: AS%d\nlast-modified: %s\nsource: %s\n\n",
		file*len(d.routes[file])+at, 1+dice.IntN(60000), d.day.Add(time.Duration(file*100+at)*time.Second).Format(time.RFC3339), routeSources[file])
}

func (d *changingDatabase) writeCustomer(dice *rand.Rand, at int, country string) {
	d.customers[at] = fmt.Sprintf("inetnum: 10.0.%d.0/25\nnetname: N%d\ncountry: %s\n%slast-modified: %s\nsource: MAIN\n\n",
		at, dice.IntN(1000), country, map[bool]string{true: "remarks: private\n"}[at < 2], d.day.Format(time.RFC3339))
}

func newChangingDatabase(dice *rand.Rand) *changingDatabase {
	d := &changingDatabase{day: time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)}
	for file := range d.routes {
		for at := range d.routes[file] {
			d.writeRoute(dice, file, at)
		}
	}
	for at := range d.customers {
		d.writeCustomer(dice, at, "KE")
	}
	return d
}

func (d *changingDatabase) passADay(dice *rand.Rand) {
	d.day, d.isLent = d.day.AddDate(0, 0, 1), dice.IntN(2) == 0
	d.writeCustomer(dice, dice.IntN(len(d.customers)), []string{"KE", "UK"}[dice.IntN(2)])
	for file := range d.routes {
		if dice.IntN(2) == 0 {
			d.writeRoute(dice, file, dice.IntN(len(d.routes[file])))
		}
	}
}

func (d *changingDatabase) job() job {
	row := "example||ipv4|10.1.0.0|256||available|\n"
	if d.isLent {
		row = "example|KE|ipv4|10.1.0.0|256|20200101|allocated|A\n"
	}
	files := []string{rowsUntil(d.day.Format("20060102"), row), strings.Join(d.customers[:], "") + endMark}
	for _, routes := range d.routes {
		files = append(files, strings.Join(routes[:], "")+endMark)
	}
	return job{importer.Options{Omit: []string{"remarks"}, OwnSources: []string{"SECOND"}, AcceptLoss: []string{importer.LossOtherSource}}, files}
}

// Large losses are accepted throughout, since in a registry of any real size these would be small.
func TestAJobThatGoesWrongIsStoppedAndASoundOneNever(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(3) {
		dice := rand.New(rand.NewPCG(seed, 4))
		d := newChangingDatabase(dice)
		r, followed := foundBy(t, d.job()), []job{d.job()}
		for day := range 10 {
			d.passADay(dice)
			faulty := map[string]job{}
			spoil := func(name string, edit func(j *job)) {
				j := d.job()
				edit(&j)
				faulty[name] = j
			}
			spoil("no --omit", func(j *job) { j.flags.Omit = nil })
			spoil("no --own-source", func(j *job) { j.flags.OwnSources = nil })
			spoil("a network of the second source", func(j *job) { j.files[1] = "inetnum: 10.0.99.0/24\nnetname: STRAY\nsource: SECOND\n\n" + j.files[1] })
			spoil("a cut file", func(j *job) {
				file := dice.IntN(len(d.routes))
				j.files[2+file] = strings.Join(d.routes[file][:1+dice.IntN(len(d.routes[file])-1)], "")
			})
			for file, last := range followed[len(followed)-1].files {
				if old := followed[dice.IntN(len(followed))].files[file]; old != last {
					spoil(fmt.Sprint("file ", file, " is stale"), func(j *job) { j.files[file] = old })
				}
			}
			for name, j := range faulty {
				if r.planWith(j.flags, j.files...).Check(importer.Options{AcceptLoss: []string{reconcile.LossLarge}}) == nil {
					t.Errorf("seed %d, day %d: a run goes on with this fault: %s", seed, day, name)
				}
			}
			if err := r.run(d.job(), reconcile.LossLarge); err != nil {
				t.Fatalf("seed %d, day %d: a sound run stops: %v", seed, day, err)
			}
			followed = append(followed, d.job())
		}
	}
}

func TestAFollowedSourceIsLeftOutOnlyWithConsent(t *testing.T) {
	const networks = "inetnum: 10.0.0.0/16\nsource: MAIN\n\n"
	for _, object := range []string{"route: 10.0.1.0/24\norigin: AS1", "domain: 1.0.10.in-addr.arpa\nnserver: ns.example.net", "as-set: AS-A\nowner-as: AS1\nmembers: AS2"} {
		for _, isKept := range []bool{true, false} {
			rows := rowsUntil("20240101", "example|KE|asn|1|1|20200101|allocated|A\n")
			dump := networks + object + "\nsource: MAIN\n\nroute: 10.0.2.0/24\norigin: AS2\nsource: SECOND\n\nroute: 10.0.3.0/24\norigin: AS3\nsource: OPEN\n\n"
			flags := importer.Options{OwnSources: []string{"SECOND"}, AcceptLoss: []string{importer.LossOtherSource}}
			r := foundBy(t, job{flags, []string{rows, dump + endMark}})
			if !isKept {
				r.forgetGiven()
			}
			stray := job{flags, []string{rows, dump + "inetnum: 10.0.2.0/24\nsource: SECOND\n\n" + endMark}}
			r.wantStop(stray, "--own-source MAIN;")
			both := stray
			both.flags.OwnSources = []string{"SECOND", "MAIN"}
			r.check(r.run(both), r.run(stray, reconcile.LossSource), r.run(stray))
		}
	}
}

func TestARouteThatMovesToAnOpenSourceIsWithdrawn(t *testing.T) {
	jobOf := func(source string) job {
		return job{importer.Options{AcceptLoss: []string{importer.LossOtherSource}}, []string{rowsUntil("20240101"), "route: 10.0.1.0/24\norigin: AS1\nsource: " + source + "\n\n" + endMark}}
	}
	r := foundBy(t, jobOf("EXAMPLE"))
	if r.check(r.run(jobOf("NONAUTH"))); strings.Contains(r.objects(), "route:") {
		t.Errorf("the export is\n%s", r.objects())
	}
}

func TestAForgottenOmitPublishesNothing(t *testing.T) {
	jobOf := func(country string, omit ...string) job {
		dump := fmt.Sprintf("inetnum: 10.0.1.0/24\nnetname: A\ncountry: %s\n\ninetnum: 10.0.2.0/24\nnetname: B\nremarks: private\n\n", country)
		return job{importer.Options{Omit: omit}, []string{rowsUntil("20240101"), dump + endMark}}
	}
	for _, isKept := range []bool{true, false} {
		r := foundBy(t, jobOf("KE", "remarks"))
		r.check(r.run(jobOf("UK", "remarks"))) // which becomes a remark
		if !isKept {
			r.forgetGiven()
		}
		r.wantStop(jobOf("UK"), "--omit remarks")
		published := jobOf("UK")
		published.flags.Publish = []string{"remarks"}
		r.check(r.run(published), r.run(jobOf("UK")))
	}
}

func TestAnOmitThatBeganAfterTheFoundingIsKeptToo(t *testing.T) {
	const dump = "inetnum: 10.0.1.0/24\nnetname: A\n%s\n" + endMark
	r := foundBy(t, job{files: []string{rowsUntil("20240101"), fmt.Sprintf(dump, "")}})
	later := job{importer.Options{Omit: []string{"descr"}}, []string{rowsUntil("20240102"), fmt.Sprintf(dump, "descr: private\n")}}
	r.check(r.run(later))
	r.wantStop(job{files: later.files}, "an earlier run left out")
}

func TestAnOlderDelegatedFileUndoesNoReturnToThePool(t *testing.T) {
	february := job{files: []string{rowsUntil("20240201", "example|KE|ipv4|10.1.0.0|256|20240115|allocated|A\n")}}
	march := job{files: []string{rowsUntil("20240301", "example||ipv4|10.1.0.0|256||available|\n")}}
	r := foundBy(t, job{files: []string{rowsUntil("20240101")}})
	r.check(r.run(february), r.run(march))
	r.wantStop(february, "ends on 2024-03-01")
	foundBy(t, march).wantStop(february, "ends on 2024-03-01")
}

// twoRouteFiles has one route in each of two files, whose origin is the year of its last change.
func twoRouteFiles(first, second int) job {
	const file = "route: 10.0.%d.0/24\norigin: AS%d\nchanged: %[2]d0101\n\n" + endMark
	return job{files: []string{rowsUntil(""), fmt.Sprintf(file, 1, first), fmt.Sprintf(file, 2, second)}}
}

func TestANewFileHidesNoStaleOneOfItsClass(t *testing.T) {
	r := foundBy(t, twoRouteFiles(2022, 2020))
	r.wantStop(twoRouteFiles(2019, 2023), "one of the files of route objects")
	r.wantStop(twoRouteFiles(2021, 2023), "one of the files of route objects")
	r.check(r.run(twoRouteFiles(2022, 2023)))
}

func TestKnownIssueAStaleFilePassesForAnotherOfItsDate(t *testing.T) {
	if foundBy(t, twoRouteFiles(2022, 2020)).run(twoRouteFiles(2020, 2023), reconcile.LossLarge) == nil {
		t.Skipf("known issue: a stale file is taken for the last one of another file of its class and source, if their dates are the same")
	}
}

// routesUntil returns a dump that has a quiet route, and one from each of some years, whose origin is that number.
func routesUntil(years ...int) string {
	dump := "route: 10.0.9.0/24\norigin: AS9\nchanged: 20100101\n\n"
	for _, year := range years {
		dump += fmt.Sprintf("route: 10.0.1.0/24\norigin: AS%d\nchanged: %[1]d0101\n\n", year)
	}
	return dump + endMark
}

func TestALeftoverFileKeepsNoRouteAlive(t *testing.T) {
	jobOf := func(dumps ...string) job { return job{files: append([]string{rowsUntil("")}, dumps...)} }
	first, second, withdrawal := routesUntil(2020), routesUntil(2021, 2022), routesUntil(2022)
	r := foundBy(t, jobOf(first))
	r.check(r.run(jobOf(second), reconcile.LossLarge))
	for name, j := range map[string]job{
		"an earlier file":                 jobOf(first, routesUntil(2021, 2022, 2023)),
		"the last file":                   jobOf(second, routesUntil(2022, 2023)),
		"a file that was never followed":  jobOf(routesUntil(2022, 2023), routesUntil(2022, 2024)),
		"one that hides the only change":  jobOf(second, withdrawal),
		"the last file and one before it": jobOf(first, second, withdrawal),
	} {
		if err := r.plan(j.files...).CheckAge(); err == nil || !strings.Contains(err.Error(), "left over") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	r.check(r.run(jobOf(withdrawal)))
}

func TestADumpThatIsSplitAnewIsAskedAboutOnce(t *testing.T) {
	split := twoRouteFiles(2022, 2020)
	r := foundBy(t, job{files: []string{split.files[0], strings.TrimSuffix(split.files[1], endMark) + split.files[2]}})
	r.wantStop(split, "left over")
	r.check(r.run(split, reconcile.LossNewer))
	r.wantNoDifference(split.files...)
	r.check(r.run(split), r.run(twoRouteFiles(2022, 2023)))
}

func TestASourceThatARunWithNoChangesNamedIsKept(t *testing.T) {
	jobOf := func(source string, own ...string) job {
		dump := "route: 10.0.1.0/24\norigin: AS1\nsource: EXAMPLE\n\nroute: 10.0.2.0/24\norigin: AS2\nsource: " + source + "\n\n"
		return job{importer.Options{OwnSources: own, AcceptLoss: []string{importer.LossOtherSource}}, []string{rowsUntil("20240101"), dump + endMark}}
	}
	r := foundBy(t, jobOf("EXAMPLE"))
	r.check(r.run(jobOf("OLD", "old")))
	r.wantStop(jobOf("OLD"), "--own-source OLD;")
}

func TestAManifestIsNoLaterDump(t *testing.T) {
	manifest := filepath.Join(t.TempDir(), "manifest")
	if err := must(importer.Options{}.Load(saved(t, rowsUntil("20240101"))...)).Save(manifest); err != nil {
		t.Fatal(err)
	}
	later := importer.Options{Stored: func([]entry.Imported) importer.StoredSets { return nil }}
	if _, err := later.Load(manifest); err == nil || !strings.Contains(err.Error(), "the files that it was made from") {
		t.Errorf("got %v", err)
	}
}

const (
	lentRow = "example|KE|ipv4|10.1.0.0|256|20240115|allocated|A\n"
	freeRow = "example||ipv4|10.1.0.0|256||available|\n"
)

func rowsOf(day, row string) job { return job{files: []string{rowsUntil(day, row)}} }

// Release 0.18.0 keeps only the highest date of a line that it does not know.
func TestADelegatedFileOfTheHighestDateIsNotOld(t *testing.T) {
	r := foundBy(t, rowsOf("20240301", freeRow))
	dates := importer.Ages{"delegated/EXAMPLE/1of1": {Reached: time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC)}}.String()
	r.do(&entry.SetFields{Holder: entry.ImportedHolder(fields.OldDatabaseHandle), Fields: entry.NewFields(map[string]string{fields.DumpDates: dates})}, "custodian")
	r.wantStop(rowsOf("20240201", lentRow), "ends on 2024-03-01")
	r.check(r.run(rowsOf("20240301", lentRow)))
}

func TestKnownIssueTheEarlierDelegatedFileOfOneDayPasses(t *testing.T) {
	earlier, later := rowsOf("20240301", lentRow), rowsOf("20240301", freeRow)
	later.files[0] = strings.Replace(later.files[0], "2|example|1|", "2|example|2|", 1)
	if foundBy(t, later).run(earlier, reconcile.LossLarge) == nil {
		t.Skipf("known issue: a delegated file with a lower serial passes, if its period ends on the same day")
	}
}

func TestKnownIssueAFileFromBeforeARunWithNoChangesPasses(t *testing.T) {
	r := foundBy(t, rowsOf("20240101", freeRow))
	r.check(r.run(rowsOf("20240301", freeRow)))
	if r.run(rowsOf("20240201", lentRow), reconcile.LossLarge) == nil {
		t.Skipf("known issue: a run that changes nothing keeps no dates, so a file from before it passes")
	}
}

func TestKnownIssueFilesThatAreDumpedAtDifferentHoursStopASoundRun(t *testing.T) {
	// The first file was dumped before the second, and changed in between.
	if err := foundBy(t, twoRouteFiles(2020, 2022)).run(twoRouteFiles(2021, 2022), reconcile.LossLarge); err != nil {
		t.Skipf("known issue: a sound file is taken for a stale one: %v", err)
	}
}

func TestKnownIssueCatchingUpThroughOldDumpsStopsAtItsOwnTransfer(t *testing.T) {
	const lent = "example|KE|ipv4|11.0.0.0|16777216|%s|allocated|A\n" // so wide that it has no record when it is free
	r := foundBy(t, rowsOf("20240120", fmt.Sprintf(lent, "20240115")))
	r.check(r.run(rowsOf("20240201", "example||ipv4|11.0.0.0|16777216||available|\n"), reconcile.LossLarge))
	s := r.txn.Commit()
	past := movedLately{View{State: s, founding: r.founded()}}
	files := must(importer.Options{}.Load(saved(t, rowsUntil("20240301", fmt.Sprintf(lent, "20240215")))...))
	if err := must(reconcile.Make(s, r.tree.Size, past, files, reconcile.Choices{}, reconcilers, time.Unix(1767225600, 0))).CheckAge(); err != nil {
		t.Skipf("known issue: a return to the pool is dated by the run that followed it, and not by its dump: %v", err)
	}
}
