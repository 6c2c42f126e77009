# Trustees who signed a custodian's appointment could be signing away members and the pool

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** An appointment was bundled with `contact replace` for a claimed holder and for the pool. `custodian sign` only counted the holders. Submitted without its first order, it gave both to the new key. An unaltered appointment did so to a holder that was claimed after the signing.

**Cause.** The command checked the file's shape, and left the holders to admission. Admission knew the key for a custodian's only from the first order, which anyone could leave out.

**Fix.** Two facts were missing.

- The signer did not know who the holders are. The file now carries a lookup of each and of the pool. `File.Check` refuses the pool, a holder that signs for itself, a registrar's or trustee's key, and a false list of former custodians.
- The leader did not know that an order is an appointment. Each now ends with its first binding again, which is signed, and which validity ignores in every version. Admission refuses such an order until its key is named.

**Test.** `TestTrusteesSignNoAppointmentThatDoesMore`, and the seeded `TestNoPartOfASignedAppointmentTakesAClaimedHolder`, which submits parts in any order.

**Cost.** The file grows by a proof for each holder. `custodian sign` needs a trust file, and refuses an appointment that 0.11.0 drafted.

**Left.** A leader of 0.11.0, or one with a stolen log key, can still log such an order for a holder that was claimed after the proofs. Only a condition of validity would stop that.
