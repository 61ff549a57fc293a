# Review of the requests to S3

The subject is [the direct requests, threaded publication and the scratch reader](../decisions/s3-transfers.md), on moto and MinIO.

## Defects

| Defect | Cause | Fix |
| --- | --- | --- |
| The eighth write of 160 chunks, each with other storage options, failed after its commit with a limit of 1,024 descriptors | Each file system kept 128 idle connections | It keeps 64. The client then stays at 606 descriptors |
| With `ChecksumAlgorithm="SHA256"`, MinIO refused every completion after the commit. The cause is older than these changes | A plan has no checksums of parts | Such a write stages objects, which the plan copies |
| Open: a node with two executors and a limit of 256 MiB peaks at 398 MiB with scratch on S3, and at 184 MiB with a directory | Several processes import s3fs | It has an expected failure |

## Threaded publication

With threads forced on, five fault tests failed. All five injected their fault into `S3Client.complete_upload`, which the threads do not call, so
the fault never happened. They now inject it into both paths, and pass with the same assertions. New tests send a completion after Ctrl-C and after a later write.
The tests that pause or fail a writer at every request, and those with seeded kills, still run only below 64 uploads.

On MinIO with 20 ms of latency, a client that replaced 200 chunks received SIGINT, SIGSTOP or SIGKILL at its first, 101st or last completion. Another client
then read and replaced the store, and the stopped one resumed. All nine runs read whole stores, kept the last write, and left no staged object.

## Options

Each case created an object with spaces and non-ASCII characters in its key, read it whole and by range, repeated the conditional create, and completed an upload, on MinIO with TLS.

| Result | Options |
| --- | --- |
| Correct, with direct requests | Anonymous access, a session token, a profile with `credential_process`, a CA file, path addressing, requester pays, SSE-S3, SSE-KMS, SSE-C, ACL, tagging, storage class, content encoding, `version_aware` |
| Correct, through s3fs | `verify=False`, and uploads with checksums only when required |
| Refused, as it must be | An untrusted certificate |
| Repeated through s3fs, which fails too | `ca_bundle` in a profile, and signature version 2 with that key |

Not run: virtual-host addressing, credentials that expire during a write, and Amazon's service. These were only read: the version of a source that is
replaced between ranges (each response gives its ETag, as before), the merge level, and listings without markers.

## The scratch reader

A function after a failed launch wrote neither a file nor an object. Readers that were killed during launches caused no error and no wrong value, and none outlived
its node or cluster. The child unpickles what its executor sends, so a function that calls the internal relay on purpose could run code outside the confinement.

The change to `test_death_of_a_scratch_reader_is_no_error` adds a launch and keeps every assertion. A dead reader is a zombie until its executor next reads scratch.
