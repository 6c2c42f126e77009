# An RPSL export dropped providers, and did not say so

**Found by** a model that compared the product with outside programs and standards. Release 0.14.0 has it.

**How it showed.** A registry that was founded again from its export had no ASPAs.

**Cause.** RPSL has no attribute for them.

**Fix.** They are comments, which an import reads. A new attribute or class would have stopped other programs.

**Test.** `TestProvidersOutliveAnExportAndAnImport`.
