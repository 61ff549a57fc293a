# The exit kept only the base of a last view

- **Found by:** test of notebook programs
- **Symptom:** After a final `x = (x + 1)[::-1]` in `main()`, the next client recovered the unreversed array
  (`exit_recovers_base_of_final_view`).
- **Cause:** A view is recorded at the next call, and none followed.
- **Fix:** The exit records the last array of each released successor that it saves.
- **Failed attempts:** None.
- **Cost:** The base is recovered too, because the same order of deaths follows from `y = x + 1; row = y[0]` and a return.
- **Test:** `test_exit_keeps_the_view_that_a_last_update_returned`.
