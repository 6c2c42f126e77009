# An imported organisation's key was proven not to exist

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** A holder had one id in the delegated file and another key in the dump. RDAP and WHOIS denied the key, which the export still printed.

**Cause.** The state indexes one handle for each holder, and a second index would need new rules.

**Fix.** Such a holder's identity is now made from the key, so readers that find no handle ask for that id. Admission keeps others from taking the key as a handle. Making the key the handle was rejected, since scripts know the row's id.

**Not changed.** A registry that is founded already keeps its identities. There, the holder and the registrar can make the key the handle.

**Test.** `TestWhatWasImportedIsFoundAsItWasKnown`.
