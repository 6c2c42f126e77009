# A keep overrode a tried decision to void irregular changes

- **Found by** a model tester, as rulings3-keep-weakens-a-tried-irregular-void.
- **How it showed.** An audit under `"irregular": "void"` undid a sale. `recover` took a file that kept it, and certified the sale.
- **Cause.** Files were compared, and no file shows which entries that decision undoes.
- **Did a fix cause it?** No: 0.18.0 fails too, and the fix missed it.
- **Fix.** The replay notes those entries. A keep of one is the loss `undone:irregular@INDEX`. A directory of 0.18.0 has them only after its next audit under the ruling. See [the design](../rulings-as-decided.md).
- **Test.** e2e/rulings `TestAKeepOfWhatADecisionVoidedIsTakenBackByName`.
