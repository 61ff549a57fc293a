# Portability and the assumptions about the platform

The code was written and tested in one environment: Python 3.11 from pyenv, as root. The question was what
breaks for someone else. Each environment below was a clean clone or a clean install.

| Environment | Finding | Change |
| --- | --- | --- |
| Python 3.12 and 3.13 (NumPy 2.6, xarray 2026.12, zarr 3.5) | No difference at run time, against my expectation. 13 type errors from newer stubs | Annotations |
| conda-forge's Python 3.12 | The package could not be imported. That build targets an old glibc and lacks `os.memfd_create`, `os.pidfd_open` and `socket.TCP_NOTSENT_LOWAT` | `linux.py` calls libc |
| The declared lower bounds | zarr 3.1.3 fails on import. msgspec 0.19 fails on reads. NumPy 2.2.0 misses an overflow in a distributed `matmul`. numcodecs 0.16.0 is withdrawn | Bounds raised to tested releases |
| Wheel and git URL, without root, spaces in `HOME` and `TMPDIR` | None | |

The first conda fix was incomplete, because I had checked only the functions that I suspected. Checking every
attribute of a standard module that the source uses found the socket constant, and nothing else.

## Faults found by reading

- **An unreadable segment was deleted.** Any failed read counted as corruption, so an expired permission could
  delete both copies. Crashing the reader would keep the file, but each node that repairs from it would crash in
  turn. The owner now forgets the segment, and deletes it only after confirming the corruption itself.
- **A failed `fsync` was retried.** Linux reports a write error once, so the retry could confirm a file that is
  not on disk. The segment is now rewritten from memory, or never confirmed.
- **New directories were not synced**, only the files in them.
- **Tasks ran in the cluster's starting directory.** After `os.chdir` in the program or in a task, a relative path
  silently named another file. The directory now travels with the launch. Environment variables are not restored
  between tasks, because libraries set them on import and rely on them later.
- **Every client raised its descriptor limit**, which its subprocesses inherit. It now does so at 128 links.

## Cost of the test suite

On 2 cores of a busy machine, 1,489 tests took 481 s and 816 CPU-seconds. The largest parts were the recorded
histories (153 CPU-seconds), the simulator (83), the documentation (59) and the xarray analyses (52).
pytest-xdist ignores CPU affinity before Python 3.13 when psutil is installed, so `conftest.py` sets the number
of workers.

Three tests failed now and then under load, each through a race in the test's own tools: a launch completed before
the forced fork; the injector chose a node that had no executor at that moment, and injected nothing; a thread
exited while a benchmark summed the CPU time of threads.
