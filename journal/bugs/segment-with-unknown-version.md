# One segment with a corrupt version field stopped its node

A flipped bit in the format version raised `SegmentFormatError` at the start, so one bad block cost the whole node.

The header cannot tell a corrupt field from a later release. Deleting the file would destroy the data of such a release, and a new
name would hide the file from it. The node now leaves the file in place, logs a warning and repairs the block from its other copy.
The cost is the disk space of that file, until an operator deletes it.
