# Uploads that expire during a publication

**Problem.** On S3, tasks staged every chunk as a multipart upload to its final key, and the plan completed the uploads. A lifecycle rule,
or MinIO after a day, aborts incomplete uploads. If the writer stopped after its commit and nobody opened the store in time, the next reader
invalidated the old metadata, deleted old chunks, and only then found the new ones gone.

| Option | Why not |
| --- | --- |
| A recovery confirms all uploads before its first step | The first guess, and enough if the writer stops right after its commit. Completing an upload replaces the old chunk, so a writer that stops among the completions leaves half of each store. That step takes minutes for a large array |
| Copy each old chunk aside before its completion | The same copies as the chosen option, with a second way to undo |
| Stage and copy every chunk | A new store and an append, which risk nothing, would pay for the copies too |
| Upload only to absent keys, stage and copy the others (chosen) | |

The plan now has two parts. The first completes the uploads, which only create objects, and can be undone by deleting them. The second
changes old objects, and needs only staged objects, which do not expire. No client passes the first part once an upload is gone, so two
clients cannot decide differently. The one that undoes it announces its deletions, like any other late request, removes the staged
objects, and turns the decision into an abort. A writer that was only suspended reads that abort and raises.

An update already asked for the version of each key before its upload, so choosing per chunk costs no request. A replacement copies all
chunks. A concurrent write can outrank only an upload, so an update of existing chunks no longer repeats its tasks.

A plan of an earlier release may have uploads that replace objects. For those, and for staged objects that another program has removed, a
recovery first confirms that everything exists. If not, it aborts an untouched plan, and otherwise changes nothing and raises.

## Cost

`ro.to_zarr` of 268 MB in 32 chunks, MinIO on the same host, two executors, alternating runs at a load average of about 30 on 32 cores:

| Write | Before | After |
| --- | --- | --- |
| New store | 0.51, 0.84, 0.79 s | 0.76, 0.65, 0.77 s |
| Overwrite | 0.78, 0.73, 1.09 s | 1.17, 0.84, 1.16 s |

Not measured: a real service, where the client's 128 concurrent copies of large chunks take longer than as many completions. Other tools
cannot read a replaced array meanwhile, and a versioned bucket keeps the staged versions until its lifecycle rule removes them.

The comparison of a replaced directory, which came with this change, takes 0.13 to 0.17 s per listing of 5,000 chunks. That overwrite took
7.0, 6.9 and 8.2 s before, and 7.9, 13.1 and 8.1 s after, on a disk that others were using.
