import pytest
from botocore.handlers import BUILTIN_HANDLERS


@pytest.fixture
def remove_moto_handlers(monkeypatch):
    """rasterio can use botocore, to which an import of moto adds a handler that cannot be sent."""
    handlers = [item for item in BUILTIN_HANDLERS if not type(item[1]).__module__.startswith("moto")]
    monkeypatch.setattr("botocore.handlers.BUILTIN_HANDLERS", handlers)
