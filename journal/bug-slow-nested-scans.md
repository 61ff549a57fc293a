# A scan of an unstored array of nested scans takes minutes (open)

- **Found by:** the fourth test of the function fixes (`nested_scans_of_large_file_take_minutes`).
- **Symptom:** On nodes of 2 MB, `np.cumsum` of a file expression of 3 MB with three scans and five assignments ran for over 150 s. Reading
  the expression takes 0.5 s. The tasks make progress. Release 0.3.0 also exceeded the script's 20 s.
- **Cause:** Not isolated. The tasks are in `_evaluate_pieces` over a `Graph`.
- **Fix:** None.
- **Failed attempts:** None, for lack of time.
- **Cost:** None.
- **Test:** None yet. It needs a count of evaluations, since only the time shows it.
