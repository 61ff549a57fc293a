# NumPy suppressed errors and interrupts

- **Found by:** array test; client leads
- **Symptom:** `numpy_array[cluster_scalar]` discarded a task error, a `NodeLostError` or Ctrl-C, and the program stored
  rolled-back values (`deferred_error_lost_in_numpy_index`, `node_loss_is_discarded_by_numpy_index`,
  `interrupt_is_discarded_by_numpy_conversion`).
- **Cause:** Each error was raised once. NumPy clears exceptions of `__index__` and `__float__`, and other libraries
  catch those of `__array__`.
- **Fix:** `driver/frontend/error_delivery.py` keeps an error that undid returned launches. Each later operation raises
  it again, until its traceback has the program's frame.
- **Failed attempts:** Handlers on an `ExitStack` did not count (`handled_deferred_error_is_raised_again`).
- **Cost:** An error that a library wraps can arrive twice. The traceback of such an error lives until the next launch
  or sync point.
- **Test:** `tests/integration/test_suppressed_errors.py`.
