# A replaced unpicklable global had the value of its source (partly open)

**Found by.** client leads.

**Symptom.** Tasks used the database connection or generator that the source of the module creates.

**Cause.** Two unpicklable objects of one type counted as equal.

**Fix.** SQLite connections are compared by their files and generators by their code. A difference raises.

**Failed attempts.** No general fix exists: an unpicklable object has no state to compare, and the client did not observe the
import that would tell the original from a replacement. Refusing all would refuse every module with a connection.

**Cost.** None.

**Test.** `tests/integration/test_unnamed_state.py`. The remainder is an expected failure in
`tests/known_issues/test_function_state.py`.
