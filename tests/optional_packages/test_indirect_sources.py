"""Arrays whose values come from other files than the one that was opened."""

import json

import numpy as np
import pytest
import xarray as xr

from reorder.errors import SourceChangedError

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("client")]


def write_references(path, target, offset):
    pytest.importorskip("kerchunk")
    metadata = {"shape": [2], "chunks": [2], "dtype": "<f8", "order": "C", "zarr_format": 2}
    documents = {
        ".zgroup": {"zarr_format": 2},
        "t/.zarray": metadata | dict.fromkeys(["compressor", "fill_value", "filters"]),
        "t/.zattrs": {"_ARRAY_DIMENSIONS": ["x"]},
    }
    references = {key: json.dumps(value) for key, value in documents.items()} | {
        "t/0": [str(target), offset, 16]
    }
    path.parent.mkdir(exist_ok=True)
    path.write_text(json.dumps({"version": 1, "refs": references}))


@pytest.mark.parametrize("is_target_relative", [False, True])
def test_relative_path_of_references_is_resolved_at_opening(tmp_path, monkeypatch, is_target_relative):
    np.arange(4.0).tofile(target := tmp_path / "a.nc")
    write_references(tmp_path / "references.json", "a.nc" if is_target_relative else target, 0)
    write_references(tmp_path / "other/references.json", target, 16)
    monkeypatch.chdir(tmp_path)
    opened = xr.open_dataset("references.json", engine="kerchunk", chunks={})
    monkeypatch.chdir(tmp_path / "other")
    assert opened.t.values.tolist() == [0, 1]


def test_referenced_values_are_kept_when_a_write_replaces_their_file(tmp_path):
    np.arange(4.0).tofile(target := tmp_path / "a.nc")
    write_references(path := tmp_path / "references.json", target, 16)
    opened = xr.open_dataset(str(path), engine="kerchunk", chunks={})
    (opened + 1).to_netcdf(target)
    assert opened.t.values.tolist() == [2, 3]


def test_sidecar_that_appears_after_opening_is_detected(tmp_path):
    rioxarray = pytest.importorskip("rioxarray")
    xr.DataArray(np.ones((2, 2)), {"y": [0.0, 1], "x": [0.0, 1]}).rio.to_raster(tmp_path / "a.tif")
    raster = rioxarray.open_rasterio(tmp_path / "a.tif", chunks={}, masked=True)
    with pytest.importorskip("rasterio").open(tmp_path / "a.tif") as file:
        file.stats()
    assert (tmp_path / "a.tif.aux.xml").exists()
    assert raster.sum().item() == 4
    band = '<PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand>'
    (tmp_path / "a.tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")
    with pytest.raises(SourceChangedError, match=r"aux\.xml was created"):
        raster.max().item()
