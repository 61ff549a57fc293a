# Ctrl-C at any point

## Problem

With a timer signal every 0.1 to 2 ms, a loop of safe launches leaked the session's lock or left it "inside a launch"
within seconds. The front end had a `try` around each step that had been seen to fail. No `try` can cover the entry of a
Python `__exit__`, because CPython runs signal handlers before a function's first instruction.

## Options

| Option | Verdict |
| --- | --- |
| More `try` blocks | Each handler can be interrupted too, and the entry of `__exit__` stays open |
| Defer SIGINT in a handler of our own | ipykernel replaces the handler for each cell, and other signals can raise too |
| Build launches without the lock, and validate on exit | A conflict between threads needs a retry, and a `with` block cannot be run again |
| Hold the lock in a suspended generator | Its finalizer is Python code, and an interrupt there is swallowed |
| One call per change, and a lock that a finalizer releases | Chosen |

These were compared by reading, and only the last was built.

- A change is a list of built-in calls, such as `setattr` and `deque.append`, that `deque(starmap(call, steps), 0)`
  applies without executing bytecode. The command for the I/O thread is one of the steps. Waking that thread is not, so
  it also takes commands at each tick.
- `Launch.__exit__` is a property that returns a new `partial`. Only the `with` statement refers to it, and a weak
  reference's callback, which is the lock's own C method, releases the lock when it dies. Tracebacks keep frames alive,
  but not their value stacks.
- One state spans calls: a fallible launch that is submitted but not confirmed. The steps that undo it are stored with
  the submission. The handler, the next operation or a timer applies them, whichever comes first.

## Test

`test_interrupt_injection.py` raises from a profile function at 100 seeded calls and returns in the driver's code, for
each of five statements, and in two thirds of the cases raises again within the next five calls.

It found a member of the kind that the design had missed: an interrupt at the exit of `ro.deferred()` left the thread in
deferred mode, and a later test of the same process failed. That block now ends by the same finalizer.

Injection at every opcode was rejected. CPython checks for signals only at function entry, after a call and at a backward
jump, and a plain `with lock:` is not safe against an exception anywhere else.

## The exit status

An `atexit` function cannot change the status by raising, and `os._exit` loses the buffers of the program's open files.
A pending error therefore registers the C library's `exit(1)` as a C exit handler. C leaves a nested `exit` undefined. With
glibc the status is 1, and the test checks that a buffered file is still written.
