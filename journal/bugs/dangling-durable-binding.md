# A durable binding without data kept clients from attaching

- **Found by:** test of the cluster fixes.
- **Symptom:** See `upgraded_catalog_with_dangling_durable_binding_refuses_clients`.
- **Cause:** The durable keys came from the catalog, and included those that decoding had dropped.
- **Fix:** They come from the decoded values.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `test_durable_binding_without_data_is_ignored`.
