# Fractions in rasters and the packing codecs of Zarr 3 were not checked

- **Found by:** recorded histories, and a comparison with the Zarr specification.
- **Symptom:** `rio.to_raster` stored 100 distinct fractions as 0 and 1. `scale_offset` and `cast_value` stored infinity or NaN
  for finite values.
- **Cause:** The raster writer treated an inherited dtype as a requested one. `rioxarray.open_rasterio` records the dtype as a
  string, so `to_zarr` and `to_netcdf` did too. The two codecs were missing from the table of lossy ones.
- **Fix:** A dtype that equals `rasterio_dtype` is inherited, for every writer. Both codecs have a tolerance, so their chunks are
  decoded and compared.
- **Failed attempts:** None.
- **Open:** A program that assigns the raster's own dtype to the encoding again is refused too, because the two strings are equal.
  There was no time to try a subclass of `str` at the opening, which checkpoints and pickles would have to carry.
- **Cost:** A resampled integer raster with fractions needs `dtype=` or `round()`.
- **Test:** `test_fraction_is_refused_in_an_inherited_dtype`, `test_tolerance_of_the_packing_codecs_of_zarr_3_is_one_step`, and
  with zarr-python 3.5 `test_values_must_survive_the_packing_codecs_of_zarr_3`.
