# Which irregular changes are in doubt

## The problem

`--irregular void` may take only what no honest leader could have logged. [Its first design](irregular.md) guessed that from the skipped changes, with a list, for each kind, of what the condition reads.
Testers found two omissions in that list, and two cases that no such list can hold: under a false seal the leader's state need not follow from any logged change.

## Options

| Option | Why not, or why |
|---|---|
| Complete the list, and add false seals | The next condition would be left off it too. |
| Record what each check reads, and compare that with what skipped changes wrote | Every fast path and worker would have to carry the reads, and it still says nothing of a false seal. |
| Excuse a false seal that a skipped change explains | A root does not show what else the intruder altered along with the forgery. |
| **Take a change only if the seal before it is true, and it is irregular in the replay without the ruling** | Chosen. The leader's state is then known exactly, and the rules themselves judge the change on it. |

These were weighed by reasoning. Only the chosen one was built.

The replay without the ruling already ran, to find revived forgeries. It now keeps its remarks, which also shows the changes that a ruling makes regular.
A true last seal proves nothing, since the intruder can put the true state back. So the seals are checked from the one before the first candidate up to the last candidate, unless an earlier audit has checked them.

## What it costs

- Once the replicas have applied a forgery, every later seal is false, and `void` leaves every later irregular change but a bad handle to the trustees. They can still void a flood with one `void_irregular` line.
- A log with irregular changes has those seals checked, which can take as long as replaying up to the last of them. A log with none pays nothing, and nor does a recovery with `--irregular keep`.
- The replay without the ruling tests each change for irregularity, as the first replay does. That was not measured.
