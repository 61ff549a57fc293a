# The state of a notebook's kernel counted as a change to packages (open)

**Found by.** second client test.

**Symptom.** `PicklingError` for functions that use rasterio or tqdm (`rasterio_function_fails_in_notebook`,
`tqdm_function_fails_in_notebook`).

**Cause.** Packages keep the `input` and `getpass` that ipykernel has replaced, and reach the modules of its debugger.

**Fix.** None yet. The comparison would have to skip the kernel's methods and packages.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_package_may_hold_the_prompts_of_a_notebook`, as an expected failure.
