# One assigned key of an encoding passed on the precision of the input

- **Found by:** the fourth connector test (`map_blocks_leaks_quantization_of_input`).
- **Symptom:** Without a template, a function that divided a tile by 86,400 and set `encoding["dtype"]` gave a result that was saved as zeros. Release 0.3.0 saved its values.
- **Cause:** The inherited encoding was dropped only if its packing equaled an input's as a whole. Otherwise `least_significant_digit`, filters and `add_offset` stayed.
- **Fix:** Each entry that equals an input's is dropped. A packing is kept whole or dropped whole, since an integer dtype without its `scale_factor` would round.
- **Failed attempts:** It first dropped `zlib` too (`map_blocks_drops_assigned_compression`), which is lossless and now stays.
- **Cost:** An entry that the function sets to an input's value is dropped too, so the file can be larger.
- **Test:** `test_assigned_key_does_not_pass_on_the_precision_of_the_input`
