# A launch that replaces its input needs no cut

## Problem

Without disks and with a memory of 8 times its data, the main job copied 5.07 times the data to backups. The capacity for one copy is 2.65 times the data.
The stencil reads the cache, so its result commits before the `IndexError` is raised. From the second filter on, that dead version, the input and the result
exceed the capacity. Only a cut frees the first, and it copies the input, which is dead one step later. Any loop of functions after a commit did that, if
its array takes between a third and a half of the capacity.
