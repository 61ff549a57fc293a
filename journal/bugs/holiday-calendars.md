# Changes to pandas' holiday calendars were ignored or stayed in executors

**Found by.** Programs that compare `ro.map` with the list comprehension.

**Symptom.** Tasks counted 11 holidays for 12, or 13 in some executors after a task had added one.

**Cause.** The class attributes of platform packages are neither sent nor restored.

**Fix.** The rules and dates of the calendars are library options, which travel with each launch and are restored after a task. No detector was added.

**Failed attempts.** Sending the public data of every named class of pandas was examined: of the 22 imported classes that have any besides scalars, only the two calendars are configuration, and
`Styler` holds paths of the host. Other state inside platform packages [stays open](shared-library-objects.md).

**Cost.** About 2 kB for each launch, once the program has imported `pandas.tseries.holiday`.

**Test.** `test_a_change_of_a_holiday_calendar_reaches_tasks`, `test_a_task_leaves_no_change_in_a_holiday_calendar`.
