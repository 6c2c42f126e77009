# A mirror that refused `/log/` was never fed again after one failed upload

**Found by** a model acting as tester of stress and overload.

**How it showed.** With a second mirror down, writes then stopped, though two mirrors were willing.

**Cause.** After any failure the pusher read the mirror's tiles to find the common prefix, and gave up if it could not.

**Fix.** It then draws the mirror's size from the 409 to an empty upload, and asks leave to replace what is beyond the saved log.

**Test.** `TestABrokenUploadResumesAtAMirrorWhoseLogCannotBeRead`.

**Cost.** One more call to a mirror that fails. One whose dead branch starts below the saved size still needs `/log/`.
