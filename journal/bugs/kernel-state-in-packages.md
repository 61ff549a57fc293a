# The state of a notebook's kernel counted as a change to packages

**Found by.** second client test.

**Symptom.** `PicklingError` for functions that use rasterio, sympy or tqdm (`rasterio_function_fails_in_notebook`,
`tqdm_function_fails_in_notebook`).

**Cause.** Packages keep the `input` and `getpass` that ipykernel has replaced, and reach the modules of its debugger.

**Fix.** Methods of ipykernel are not compared, and the packages of the kernel and its debugger are platform packages.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_a_package_may_hold_the_prompts_of_a_notebook`.
