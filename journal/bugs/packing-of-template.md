# The packing of a template rounded a saved result to zero

- **Found by:** the third test of the client's fixes.
- **Symptom:** `rain.map_blocks(lambda tile: tile / 86400, template=rain)` of a packed variable was saved as zeros. Release 0.3.0 saved the exact values.
- **Cause:** The result took the whole encoding of its template, which is usually the input.
- **Fix:** A computed variable takes only the keys that name other variables.
- **Failed attempts:** None.
- **Cost:** Unlike with Dask, the result is saved unpacked. With a template, an encoding that the function sets is ignored, as it is with Dask.
- **Test:** `test_saved_result_has_the_links_of_the_template_but_not_its_packing`.
