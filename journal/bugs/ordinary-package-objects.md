# Functions that use click, Jinja, mpmath or Pygments raised

**Found by.** a comparison of 45 functions of common packages with their local calls, in a script and in a notebook.

**Symptom.** After the client had called it, click raised `PicklingError`, which release 0.3.0 did not. Jinja raised
`AssertionError`, and mpmath after sympy `TypeError`. A function that names `pygments.lexers` raised `TypeError`.

**Cause.** click's weak dictionary of streams is a closure variable, whose writer has no name to find. The caches of Jinja and
mpmath hold objects whose `__new__` does not take the arguments of the default reduction, so that a tuple arrived nested in
another. cloudpickle knows only the exact type of modules.

**Fix.** A weak dictionary in a closure belongs to its package. Such objects are allocated without their `__new__`. An imported
module of a subclass travels by name.

**Failed attempts.** None.

**Cost.** None.

**Test.** `tests/integration/test_package_objects.py`.
