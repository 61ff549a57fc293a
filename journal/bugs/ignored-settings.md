# Some settings did not reach tasks

**Found by.** client leads; earlier records.

**Symptom.** Print options in a stateless function (`stateless_function_ignores_print_options`), a Dask option in the second
launch (`second_launch_loses_dask_option`), `np.pi` (`assigned_constant_of_numpy_or_math_is_ignored`), `np.cbrt = np.sqrt`
(`platform_function_replacement_is_ignored`) and a guessed engine's package (`guessed_engine_settings_are_ignored`).

**Cause.** Each was excluded from the settings, or applied once and then reset.

**Fix.** Stateless launches carry the print options. Options are assigned per task. Named globals of `numpy` and `math` are
compared with their values at import, and a function under another name is sent. An engine counts if it recognizes a named path.

**Failed attempts.** Following all engines made a launch raise for unrelated changes in rioxarray's dependencies.

**Cost.** Each stateless launch reads the print options.

**Test.** `tests/integration/test_client_settings.py`.
