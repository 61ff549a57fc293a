# A closure in a library option had the variables of the last item

- **Found by:** the test of the function fixes (`item_option_function_has_last_closure`). Release 0.3.0 has it too.
- **Symptom:** If the iterator of `map` set pandas' `float_format` to a lambda over its loop variable, all calls used the last value.
- **Cause:** The options of all items are pickled after the iteration.
- **Fix:** When a library's options change, the client records shallow copies of the closures among them.
- **Open:** Such a function misses what the iterator changes without setting an option again, and its globals are as after the last item.
- **Failed attempts:** Copying the function with its globals at every item fixed both, and was undone. Each item then carries those
  globals although nothing changes: beside a table of 1 MiB, 500 items took 4.0 s instead of 0.1 s, and the memory grows with their number.
- **Cost:** A second copy of the options at each item that changes them.
- **Test:** `test_a_formatter_has_the_closure_variables_of_its_item`. Expected failures: `test_a_formatter_has_the_globals_of_its_item`,
  `test_a_formatter_that_is_set_once_has_the_closure_variables_of_its_item`.
