# A withheld drop kept a stale value

- **Found by:** the simulator (seeds 9511, 14583, 16259, 17228 and 17836), as a violation of P4.
- **Symptom:** After `x += 1; x = x + opened; sync()` on a durable `x`, `recover_arrays()` returned `x` without the increment.
- **Cause:** The new withholding of drops kept the committed value of the key, and so discarded a write in the same cut.
- **Fix:** The last value of a dropped durable key stays referenced until the next cut begins. If the drop is withheld, that value commits durably.
- **Failed attempts:** Leaving the key in the retired table was rejected, because a fault would offer it as a live array. The first version passed those seeds and failed the new test: a batch merges a write and a drop of one key, so it now keeps that value too.
- **Cost:** One dead version per dropped durable array stays in memory until the next cut.
- **Test:** `test_withheld_array_has_the_write_that_preceded_its_drop`.
