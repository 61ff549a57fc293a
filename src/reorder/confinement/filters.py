"""The seccomp allow-list that executors and the runahead process have in common.

A call outside the list kills the process with SIGSYS. An errno would not do: the program could catch it and
continue on a path that it would never take unconfined. Only this module imports seccompy.
"""

import errno
import fcntl
import os
import platform
import resource
import termios
from functools import cache

import seccompy
from seccompy import Action, ArgCmp, CmpOp, Filter, FilterFlag

# SPEC_ALLOW keeps kernels before 5.16 from enabling mitigations that slow numerical code.
_FILTER_FLAGS = (FilterFlag.TSYNC, FilterFlag.SPEC_ALLOW)
SINGLE_THREAD_FLAGS = FilterFlag.SPEC_ALLOW
_CLONE_THREAD = 0x10000
_TCGETS2 = 0x802C542A

_LOCAL_CALLS = """
    brk munmap mremap mprotect mincore mlock munlock mbind get_mempolicy set_mempolicy membarrier
    futex set_robust_list set_tid_address rseq sched_yield sched_getaffinity sched_getparam sched_getscheduler
    sched_get_priority_max sched_get_priority_min getpriority getcpu exit exit_group restart_syscall
    rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending sigaltstack
    clock_gettime clock_getres gettimeofday nanosleep clock_nanosleep times getrusage getrlimit getrandom
    getpid getppid gettid getuid geteuid getgid getegid getresuid getresgid getgroups getpgid getsid uname
    sysinfo umask getcwd chdir fchdir
    fstat newfstatat statx statfs fstatfs faccessat faccessat2 readlinkat getdents64
    getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr
    close lseek pread64 preadv fadvise64 mmap
"""
_LOCAL_CALLS_X86_64 = "stat lstat access readlink getdents time getpgrp arch_prctl"
_LOCAL_IOCTLS = (
    termios.TCGETS,
    _TCGETS2,
    termios.TIOCGWINSZ,
    termios.FIOCLEX,
    termios.FIONCLEX,
    termios.FIONBIO,
    termios.FIONREAD,
)
_LOCAL_FCNTLS = (
    fcntl.F_GETFD,
    fcntl.F_SETFD,
    fcntl.F_GETFL,
    fcntl.F_SETFL,
    fcntl.F_DUPFD,
    fcntl.F_DUPFD_CLOEXEC,
)


@cache
def is_confinement_available() -> bool:
    """Return whether this kernel and architecture can install the filters."""
    return (
        platform.machine() in ("x86_64", "aarch64")
        and seccompy.supported()
        and seccompy.action_supported(Action.KILL_PROCESS)
        and all(seccompy.flag_supported(flag) for flag in _FILTER_FLAGS)
    )


def allow_calls(call_filter: Filter, names: str, x86_64_names: str = "") -> None:
    """Allow the whitespace-separated system calls. x86_64_names are those that aarch64 does not have."""
    for name in names.split() + (x86_64_names.split() if platform.machine() == "x86_64" else []):
        call_filter.allow(name)


def match_int(index: int, value: int, mask: int = 0xFFFFFFFF) -> ArgCmp:
    """Match a C int argument. The upper half of its register is undefined."""
    return ArgCmp(index, CmpOp.MASKED_EQ, value, mask)


def allow_read_only_open(call_filter: Filter, required_flags: int = 0) -> None:
    """Allow opening an existing path for reading, if all of required_flags are set."""
    mask = required_flags | os.O_ACCMODE | os.O_CREAT | os.O_TRUNC
    call_filter.allow("openat", args=[match_int(2, required_flags, mask)])
    if platform.machine() == "x86_64":
        call_filter.allow("open", args=[match_int(1, required_flags, mask)])


def build_base_filter() -> Filter:
    """Return a filter that allows computing and threads, but no open, read or write."""
    call_filter = Filter(Action.KILL_PROCESS, flags=FilterFlag(sum(_FILTER_FLAGS)))
    allow_calls(call_filter, _LOCAL_CALLS, _LOCAL_CALLS_X86_64)
    call_filter.allow("clone", args=[match_int(0, _CLONE_THREAD, _CLONE_THREAD)])
    call_filter.allow("prlimit64", args=[match_int(0, 0)])
    for request in _LOCAL_IOCTLS:
        call_filter.allow("ioctl", args=[match_int(1, request)])
    for command in _LOCAL_FCNTLS:
        call_filter.allow("fcntl", args=[match_int(1, command)])
    # A filter cannot read the arguments of these. On ENOSYS, libraries use the older call, which it can.
    for name in ("clone3", "openat2", "io_uring_setup"):
        call_filter.errno(name, errno.ENOSYS)
    return call_filter


def get_syscall_number(name: str) -> int:
    return seccompy.syscall_nr(name)


def restrict_writes(allowed_descriptors: set[int]) -> None:
    """Make any other write fatal. If it were discarded, a predicted task could read the file without it."""
    call_filter = Filter(Action.ALLOW, flags=SINGLE_THREAD_FLAGS)
    for name in ("write", "writev"):
        for number in allowed_descriptors:
            call_filter.allow(name, args=[match_int(0, number)])
        call_filter.kill(name)
    call_filter.load()


def get_no_core_limits() -> tuple[int, int]:
    """Return an RLIMIT_CORE of 1 if permitted: unlike 0, it also stops a core_pattern that is a pipe."""
    return (0, 0) if resource.getrlimit(resource.RLIMIT_CORE)[1] == 0 else (1, 1)
