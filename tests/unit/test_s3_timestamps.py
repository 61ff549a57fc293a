"""The parser of the timestamps in S3's responses, against botocore's."""

import pytest

from reorder.files.object_store.s3_responses import parse_timestamp

botocore_utils = pytest.importorskip("botocore.utils")


@pytest.mark.parametrize(
    "value",
    [
        "2024-02-29T23:59:58.123Z",
        "2024-02-29T23:59:58+02:00",
        "2024-02-29T23:59:58",
        "Thu, 29 Feb 2024 23:59:58 GMT",
        "20240229",
        "0",
        1709251198,
    ],
)
def test_timestamp_equals_that_of_botocore(value):
    assert parse_timestamp(value) == botocore_utils.parse_timestamp(value)


def test_invalid_timestamp_raises_the_error_that_botocore_expects():
    with pytest.raises(ValueError, match="Invalid timestamp"):
        parse_timestamp("never")
