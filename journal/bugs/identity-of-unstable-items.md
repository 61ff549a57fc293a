# An item of `map` was a copy of the object that the function captures

**Found by.** third test of the function fixes.

**Symptom.** `ro.map(draw, axes.flat)` drew on copies of the captured figure's axes (`map_item_loses_identity_with_captured_figure`).

**Cause.** An item of an iterable that is no sequence is shared only if its pickle has not changed since it was yielded. The pickle of a
Matplotlib object differs each time.

**Fix.** Items of an iterable that runs no code are always shared. For any other iterable, such an item raises `PicklingError`.

**Failed attempts.** That refused unchanged Matplotlib objects too: see [bug-matplotlib-items.md](matplotlib-items.md).

**Cost.** A generator of such items must be passed as a list.

**Test.** `test_an_item_without_a_stable_pickle_keeps_its_identity_or_raises`.
