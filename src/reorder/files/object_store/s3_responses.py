"""Replaces the parts of botocore's parser that limit the rate of a listing."""

from contextlib import suppress
from datetime import datetime
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from importlib import import_module
from typing import Any
from xml.etree import ElementTree


def parse_timestamp(value: Any) -> Any:
    """botocore's parser, which accepts any format, takes two thirds of the time of a listing."""
    for parse in (datetime.fromisoformat, parsedate_to_datetime):
        try:
            if (timestamp := parse(value)).tzinfo is not None:
                return timestamp
        except (AttributeError, TypeError, ValueError):
            pass
    return import_module("botocore.utils").parse_timestamp(value)


def parse_listed_objects(
    operation_model: Any, response_dict: dict[str, Any], customized_response_dict: dict[str, Any], **_: Any
) -> None:
    """Handle the event before-parse of ListObjectsV2: parse Contents, and leave the rest to botocore.

    Register it before botocore's own handler, which parses the whole body to look for an error.
    botocore also gets a response that is malformed, or that lacks a field of an object.
    """
    if operation_model.name != "ListObjectsV2" or response_dict["status_code"] != HTTPStatus.OK:
        return
    with suppress(ElementTree.ParseError, TypeError, ValueError):
        root = ElementTree.fromstring(response_dict["body"])
        namespace = root.tag[: root.tag.find("}") + 1]
        contents, key, tag, size, time = (
            namespace + name for name in ("Contents", "Key", "ETag", "Size", "LastModified")
        )
        objects = [
            {
                "Key": _get_text(element, key),
                "ETag": _get_text(element, tag),
                "Size": int(_get_text(element, size)),
                "LastModified": parse_timestamp(_get_text(element, time)),
            }
            for element in root.findall(contents)
        ]
        if objects:
            root[:] = [element for element in root if element.tag != contents]
            response_dict["body"] = ElementTree.tostring(root)
            customized_response_dict["Contents"] = objects


def _get_text(element: ElementTree.Element, tag: str) -> str:
    if (text := element.findtext(tag)) is None:
        raise ValueError(f"{tag} is missing")
    return text
