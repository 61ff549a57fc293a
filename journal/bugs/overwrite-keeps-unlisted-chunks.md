# An overwrite kept the old chunks that a listing omitted

- **Found by:** [a test on SeaweedFS](../measurements/review-of-listings.md).
- **Symptom:** Old values appeared where the new array has only the fill value, or the write raised `FileExistsError`.
- **Cause:** A replacement removed only listed objects, and took any difference of its two listings for another writer.
- **Fix:** On S3 it also deletes every key that the old metadata describes, up to a limit. It finds the old
  nodes in the listing, in consolidated metadata and by the names of the new ones. An object that only the second listing lacks is
  requested.
- **Failed attempts:** The first version used the chunks of the new arrays, and so missed those of a larger or dropped variable.
  An object that only the first listing lacks still raises, and nothing changes: its `LastModified` cannot show that it is old,
  because S3 dates an object by the beginning of its upload. An unlisted variable of an unconsolidated group has a name that no
  request reveals, so no fix is possible. For an array above the limit, the plan would hold more keys than a sparse store has
  objects.
- **Regressions, found by a test of this fix:** A limit of 1,048,576 chunks per array made the replacement of an empty template
  take 39 s instead of 0.5 s for 200,000 chunks, without a total bound. The limit is now 16,384 keys plus four per listed object,
  over all arrays. An old array of variable-length strings raised `TypeError`, because its layout changed the byte order of that
  dtype; so did `store`.
- **On SeaweedFS 4.18:** After the deletion of 1,200 of 1,500 chunks, its listing showed 198 of the other 300. An immediate
  overwrite with a template returned and left no old chunk in 2 of 2 runs. The old code raised `FileExistsError` in its one run
  with such a listing.
- **Cost:** A read of the old metadata, one batched deletion per 1,000 absent chunks, and as many delete markers in a versioned bucket.
- **Test:** `test_overwrite_removes_a_chunk_that_the_listing_omits`, `test_overwrite_succeeds_if_only_one_listing_omits_a_chunk`.
