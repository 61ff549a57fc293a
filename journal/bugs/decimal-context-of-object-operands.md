# A stateless function ignored the decimal context of its object operands

- **Found by:** review of the settings that tasks receive
- **Symptom:** `map_blocks(lambda tile: (tile / 3).astype(float), decimals)` computed with 28 digits under `localcontext(prec=5)`, and
  ignored the rounding and the traps. So did `map_overlap` and `apply_ufunc`. Built-in operations were right, because they run in the client.
- **Cause:** The proof of statelessness examines the function and not its operands, and a stateless function receives only NumPy's print options.
  The operands' manifests were merged only if they held the user's code or a third-party package.
- **Fix:** A launch with an object operand is never stateless, so it receives every setting.
- **Failed attempts:** None.
- **Cost:** The client captures its settings for such launches. Executors already ran them with all checks.
- **Test:** `tests/integration/test_client_settings.py`: `test_operators_of_object_operands_use_the_decimal_context`.
