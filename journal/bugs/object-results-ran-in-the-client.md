# A function with object results ran outside any launch

- **Found by:** client leads
- **Symptom:** `failed_launch_with_object_result_is_not_rolled_back`.
- **Cause:** The nodes cannot store Python objects, so the function ran in the client.
- **Fix:** It runs in tasks, which send their results as those of `ro.map` do. So does a function of object arrays.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_uncertain_regions.py`: `test_function_with_object_results_fails_as_a_launch`.
