# An upload's lease ended before the node had read it

On separate machines, two of eight runs of the main job had an epoch in the station step without any failure.
The node's log gave no reason, so nodes now log one. It was "an upload failed 5 times: the lease has ended".

The client leased an uploaded array by a weak reference. A prediction's array died when the real launch adopted it, and a squashed launch's
died before the squash had come down the tree. The node's five attempts take less time than that. The simulator kept every array, and
so could not see it.

The dispatcher now holds the arrays until the watermark has passed their launch. The simulator asserts that the array is alive at each read
that is not cancelled, which 2 of 200 seeds violated before.

That was incomplete, because the watermark forgets a squashed launch at once. A later launch on other nodes could move it past an upload whose
reader had not received the squash, and without a later launch the array stayed in the client. A squash of a leased upload is now followed by a
barrier that stops no task, and the array is held until every node has confirmed it.

A node also cancels its later tasks at a fault of its own, and so closes their launches before the driver's `Squash` arrives. Only that
`Squash` cancelled the read of an upload, which could therefore outlive its lease (`durable_updates`, seed 424). The node discarded its
result, so no value was affected. `TaskTable.cancel_task` now cancels the read.
