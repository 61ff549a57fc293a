# fault.inputs of map_overlap began with a placeholder

- **Found by:** client leads
- **Symptom:** With a padded boundary on an opened array, the first input was a Boolean array.
- **Cause:** An operand that only sets the block layout was reported like any other.
- **Fix:** It has a dtype of its own, and is left out.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `tests/integration/test_uncertain_regions.py`: `test_first_input_of_an_overlap_on_a_file_is_its_tile`.
