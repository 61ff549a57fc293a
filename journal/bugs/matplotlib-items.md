# `map` refused a generator of unchanged Matplotlib objects

- **Found by:** the third test of the client's fixes.
- **Symptom:** A generator of `(Normalize(0, maximum), settings)` raised `PicklingError` if the function also read `settings`.
- **Cause:** A change of an item is detected by pickling it again, and each pickle advances the counter of a `CallbackRegistry`.
- **Fix:** The pickle of an item rounds that counter up to a multiple of 2**32. Such an item that has really changed still raises.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `tests/optional_packages/test_matplotlib_items.py`.
