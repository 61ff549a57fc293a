# Unnamed state of platform packages, and pint's registry, did not reach tasks (partly open)

**Found by.** earlier records.

**Symptom.** A logger's level, `np.ma`'s fill value, a MIME type and a redefined unit had their defaults
(`platform_package_state_is_ignored`, `pint_unit_definition_is_ignored`).

**Cause.** Platform packages are not compared with a fresh import. pint builds its unpicklable registry on demand, so a fresh
import has none to compare.

**Fix.** The first three travel as library options. Active redefinitions and another default system in pint raise. Other
unnamed state of a platform package, and changes to other unpicklable objects, remain unsent.

**Failed attempts.** Removing `logging`, `mimetypes` and NumPy from the platform packages sent none of the three values.
Refusing every unpicklable change also refused every function that uses pint's unchanged registry.

**Cost.** A function that names `mimetypes` carries the whole table.

**Test.** `tests/integration/test_unnamed_state.py`. The remainders are expected failures in
`tests/known_issues/test_function_state.py`. pint: `tests/optional_packages/test_pint_registry.py`.
