"""The I/O thread: the state machines that dispatch, retire, commit and replay launches."""
