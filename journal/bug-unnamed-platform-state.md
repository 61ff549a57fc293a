# Unnamed state of platform packages, and pint's registry, do not reach tasks

**Found by.** earlier records.

**Symptom.** A logger's level, `np.ma`'s fill value, a MIME type and a redefined unit have their defaults
(`platform_package_state_is_ignored`, `pint_unit_definition_is_ignored`).

**Cause.** Platform packages are not compared with a fresh import. pint builds its unpicklable registry on demand, so a fresh
import has none to compare.

**Fix.** None. The bug is open.

**Failed attempts.** Removing `logging`, `mimetypes` and NumPy from the platform packages sent none of the three values; the
attempt was not pursued. Refusing every unpicklable change refused the redefined unit, but also every function that uses
pint's unchanged registry.

**Cost.** None.

**Test.** `tests/known_issues/test_function_state.py` and `tests/optional_packages/test_pint_registry.py`, as expected
failures.
