# After an upgrade, an unchanged command repeats `--replace` (open)

- **Found by:** test of the operator fixes.
- **Symptom:** Release 0.3 replaced a coordinator, and another one later took the vacated address. After the upgrade, the first
  command with `--replace` exits with an error (`upgrade_repeats_coordinator_replacement`). The data is intact.
- **Cause:** The command skips a finished replacement only if it finds `markers/replaced-address`, which release 0.3 did not write.
- **Fix:** None was implemented. Accepting each request whose two addresses are both members would hide a mistyped address.
  Removing `--replace` from the command avoids the error.
- **Test:** `test_replacement_without_a_marker_restarts_after_reuse_of_the_old_address`, an expected failure.
