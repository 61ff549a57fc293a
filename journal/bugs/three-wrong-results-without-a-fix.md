# Three wrong results that no change removes

Earlier attempts are in [the last attempts on loss](last-attempts-on-loss.md) and [on wrong values](last-attempts-on-wrong-values.md).
Each section names the properties that exclude a fix. All three stay known issues.

## Output after a rollback

Take a cluster with one remaining node, and a launch that prints or warns. Three properties are promised:

1. The launch returns, although it cannot commit.
2. Its output has been shown by then, as `redirect_stdout` and `catch_warnings` around that line require.
3. If no node joins, the `ClusterError` rolls back to the last commit.

A run in which a node joins later and one in which none does are identical until the call returns. By 1 and 2 both have shown the output, and by 3 the second undoes the launch.

| Given up | Result |
| --- | --- |
| 1: the launch waits for its commit | Tried earlier. Every function that prints raises `NodeLostError` on that cluster |
| 2: the launch returns, and its text waits for the commit | A new prototype of 4 lines. It passes `test_rolled_back_launch_prints_nothing`, and fails `test_launch_prints_while_too_few_nodes_remain_for_a_commit` in both modes: the program gets its values and no text until a node joins. The warning's test still failed |
| 3: the error keeps the uncommitted launches | It contradicts P5, and only postpones the rollback to the loss of the last node |

The proof does not cover a warning that is shown while enough nodes remain. A commit before it closes that case, and copies all live results for each line that meets a NaN.
That was measured earlier, and is still not adopted.

## A backup over release 0.3

Release 0.3 ran twice from one directory, with the same program, the same serial of the client, and other uploaded values. Both runs named their segments
`343597383681_0_` and a random suffix. The checksum of a segment occurs in no other file, and its `Catalog` has no field that depends on stored values. A node's
only other files are `cluster-id`, which is equal, and `process.lock` and `process.log`, which the copy overwrites.

Let A and B be those runs. A backup of A without its segments, copied over B, has A's other files and B's segments. A's other files do not depend on the values, so that is also exactly what
A would have left if it had uploaded B's values and drawn B's suffixes. That directory is intact, and must open with those values. No function of the names and contents
of the files can refuse one and open the other, and the times of the files were ruled out earlier.

Trusting only the versions that the catalog marks as durable does not help: release 0.3 saves the others at an orderly stop without marking them, and they must open too.

## sum() / n

The quotient `s / 60` is monotonic in `s`, and for the 17 doubles around `60 * 273.23` it passes from below 273.23 to above it without being equal. So for that constant,
`x - s / 60` is not 0 for **any** sum `s`, as long as `/` and `-` give NumPy's result for the values of their operands.

A number other than 0 divided by `std()` is finite only if `std()` is not 0. `(x - x.mean()) / x.std()` is NaN for a constant series, as promised since release 0.4, only if `std()` is 0.
The one exception, a `std()` of NaN, is wrong by itself. So a fix gives up either that NaN or the arithmetic of NumPy. The test now has this constant, so a more accurate sum cannot pass it.
