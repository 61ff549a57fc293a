"""One type per kind of identifier, so that the type checker rejects one in the position of another."""

from typing import NewType

Epoch = NewType("Epoch", int)
"""The number of a View. It fences messages and commits."""
VersionSerial = NewType("VersionSerial", int)
"""A version's name in program order. The driver and its runahead fork assign the same serials."""
VersionId = NewType("VersionId", int)
"""A version's name on the nodes. Each dispatch, including a replay, assigns ids that were never used."""
ID_BITS_PER_EPOCH = 36
"""The higher bits of a VersionId are the epoch that assigned it."""
SequenceNumber = NewType("SequenceNumber", int)
"""The number of a Dispatch or Replicate command. It starts again from 1 in each epoch."""
NO_SEQUENCE = SequenceNumber(0)
LaunchPosition = NewType("LaunchPosition", int)
"""An entry's position in program order. It survives epochs, and a squash does not free it for reuse."""
RequestId = NewType("RequestId", int)
"""The number of a Pull among those of its sender."""
