# A client's clock that is ahead hid a change to a computed path (partly open)

**Found by.** client leads.

**Symptom.** A deferred function read the later contents of a file whose path it computes, without an error.

**Cause.** The file's change time was compared with the time of the line by the client's clock.

**Fix.** Each dispatch carries the time at which it was sent. A node subtracts the largest lead that it has seen in the epoch,
except for a named file that still has its signature. Without that exception, a node whose clock was behind raised for such a file
(`node_clock_behind_raises_source_changed`, found by the test of the third round of cluster fixes).

**Failed attempts.** None can cover a file server whose clock is behind the nodes'. Only the task learns the path, after the line, and
a server shows its present time only through a write, which neither a confined task nor a client without the path can make.

**A node whose clock is behind** then raised `SourceChangedError` for a computed path that changed within that skew before the line
(`node_clock_behind_fails_read_of_computed_path`). The node cannot tell this from a client's clock that is ahead, where accepting the file
would give a wrong value. The nodes now report the lead. A deferred launch of a function that is not stateless returns after twice
the lead, or when it is complete, so that both clocks agree on what preceded the line. An unbounded wait would hang a function that polls for a file.
The false error remains until the node's first report in an epoch. Waiting for that report would block a deferred launch on a paused node.

A delayed message cannot raise the maximum, since a delay lowers the measured lead. After a clock is corrected, the maximum lasts until
the next epoch, and now causes only the wait.

**Cost.** One more field in `Dispatch` and in `Report`. With skewed clocks, deferred launches overlap less.

**Test.** `tests/integration/test_late_node_clock.py`, `test_a_computed_path_is_checked_although_the_clock_of_the_client_is_ahead`,
`test_an_unchanged_named_file_is_accepted_although_the_clocks_of_the_nodes_are_behind`.
`test_a_computed_path_is_checked_although_the_clock_of_its_server_is_behind` and
`test_the_first_launch_accepts_a_computed_path_although_the_clock_of_a_node_is_behind` are expected failures.
