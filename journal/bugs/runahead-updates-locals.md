# Runahead updated the result of locals()

**Found by.** client test.

**Symptom.** A dictionary that the program had got from `locals()` gained later values
(`runahead_overwrites_result_of_locals`).

**Cause.** The loop predictor read `f_locals`, which before Python 3.13 updates that dictionary.

**Fix.** The predictor does not read the variables of a function that names `locals`, `vars`, `eval`, `exec` or its frame.

**Failed attempts.** None.

**Cost.** The end of a loop in such a function is mispredicted.

**Test.** `test_remaining_iterations_are_not_read_through_the_result_of_locals`.
