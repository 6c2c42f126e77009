# Once the browser closed the page's storage, every lookup failed with "I/O error"

**Found by** a model tester, in Chromium on 0.17.0: the find `outside-page-never-reopens-its-storage`.

**How it showed.** Clearing the site's data in an open tab was enough, and nothing suggested a reload.

**Cause.** The database was opened once, and nobody listened for its end.

**Fix.** The page stops, and asks for a reload. Opening it again would leave the client with a memory of files that are gone. Opening a key also asks the browser to keep the storage.

**Test.** `TestAPageWhoseStorageIsClearedAsksForAReload`.
