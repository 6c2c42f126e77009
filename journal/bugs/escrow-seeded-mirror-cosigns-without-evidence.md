# A mirror that started from an intruder's backup cosigned a change without its evidence

**Found by** a model acting as tester of the mirrors.

**How it showed.** The backup ran on past its checkpoint, with a member's change and no document. The mirror cosigned it, the change was saved, and no honest node ever had the evidence.

**Cause.** A mirror demanded documents only as it appended entries.

**Fix.** Before it cosigns, it also demands those of the entries that it started with, beyond what is saved or was cosigned there. On 424 the sender gives the documents of the unsaved entries that the mirror has already, so an honest seed stops nothing. The list of erasures was an excuse too, and a seed can put anything on it: now only a saved checkpoint excuses a document.

**Tests.** `TestMirrorWantsTheDocumentsOfEntriesThatItStartedWith`.

**Cost.** The first cosignature after a start reads the unsaved entries once more.
