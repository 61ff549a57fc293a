"""Runs the requests of a store on zarr-python's event loop."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, Generic, TypeVar

from zarr.core.sync import _get_loop

from reorder.files.request_errors import translate_request_errors

MAX_CONCURRENT_REQUESTS = 32
MAX_CONCURRENT_COPIES = 128
"""The server does the work of a copy, and one client requests those of the whole cluster."""

Item = TypeVar("Item")
Other = TypeVar("Other")


async def run_concurrently(
    function: Callable[[Item], Awaitable[Any]], items: Iterable[Item], limit: int = MAX_CONCURRENT_REQUESTS
) -> None:
    """Call function on each item. No call is still running when an error is raised."""
    iterator, errors = iter(items), []

    async def run_calls() -> None:
        for item in iterator:
            try:
                await function(item)
            except Exception as error:
                errors.append(error)
            if errors:
                return

    await asyncio.gather(*[run_calls() for _ in range(limit)])
    if errors:
        raise errors[0]


def run_in_threads(function: Callable[[Item], object], items: Sequence[Item]) -> None:
    """Like run_concurrently, for a blocking function."""
    if len(items) == 1:
        function(items[0])
        return
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
        list(pool.map(function, items))


async def _cancel_tasks(tasks: Sequence[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def wait_for(coroutine: Coroutine[Any, Any, Item]) -> Item:
    """Run coroutine on zarr-python's event loop, to which the connections of a store belong.

    After KeyboardInterrupt it is cancelled, so that it cannot overlap the caller's clean-up. zarr-python's
    own function waits on a Future, whose lock KeyboardInterrupt can leave acquired or release twice.
    """
    loop, done_lock = _get_loop(), threading.Lock()
    tasks: list[asyncio.Task[Item]] = []

    def start_task() -> None:
        tasks.append(loop.create_task(coroutine))
        tasks[0].add_done_callback(lambda _: done_lock.release())

    done_lock.acquire()
    try:
        loop.call_soon_threadsafe(start_task)
        done_lock.acquire()
    except KeyboardInterrupt:
        wait_for(_cancel_tasks(tasks))
        raise
    with translate_request_errors():
        return tasks[0].result()


async def run_all(*coroutines: Awaitable[Any]) -> list[Any]:
    """Run coroutines concurrently. None is still running when an error is raised."""
    results = await asyncio.gather(*coroutines, return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results


def wait_for_all(*coroutines: Awaitable[Any]) -> list[Any]:
    return wait_for(run_all(*coroutines))


class BackgroundCall(Generic[Item]):
    """Starts a coroutine on zarr-python's event loop."""

    def __init__(self, coroutine: Coroutine[Any, Any, Item]) -> None:
        self._future = asyncio.run_coroutine_threadsafe(coroutine, _get_loop())

    def wait_for_result(self) -> Item:
        async def get_result() -> Item:
            return await asyncio.wrap_future(self._future)

        return wait_for(get_result())

    def cancel_call(self) -> None:
        """Does not wait for the requests in flight, so use it only for a coroutine that changes nothing."""
        self._future.cancel()


class WaitingThread:
    """Lets a coroutine call blocking functions in the thread that waits for it."""

    def __init__(self) -> None:
        self._calls: asyncio.Queue[tuple[Callable[[], Any], asyncio.Future[Any]] | None] = asyncio.Queue()

    async def call_function(self, function: Callable[[], Item]) -> Item:
        future: asyncio.Future[Item] = asyncio.get_running_loop().create_future()
        self._calls.put_nowait((function, future))
        return await future

    def wait_for(self, coroutine: Coroutine[Any, Any, Item]) -> Item:
        """Like wait_for. An exception of a function cancels coroutine, and is raised here."""
        tasks: list[asyncio.Task[Item]] = []

        async def start_task() -> None:
            tasks.append(asyncio.create_task(coroutine))
            tasks[0].add_done_callback(lambda _: self._calls.put_nowait(None))

        try:
            wait_for(start_task())
            while (call := wait_for(self._calls.get())) is not None:
                _get_loop().call_soon_threadsafe(call[1].set_result, call[0]())
        except BaseException:
            wait_for(_cancel_tasks(tasks))
            raise
        with translate_request_errors():
            return tasks[0].result()


def wait_for_both(function: Callable[[], Item], coroutine: Coroutine[Any, Any, Other]) -> tuple[Item, Other]:
    """Call function in this thread while coroutine runs. The error of function takes precedence."""
    call = BackgroundCall(coroutine)
    try:
        result = function()
    except BaseException:
        with suppress(Exception):
            call.wait_for_result()
        raise
    return result, call.wait_for_result()
