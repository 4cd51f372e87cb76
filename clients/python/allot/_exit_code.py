"""Tells whether the program has failed, as Python tells its exit handlers no exit code."""

import dis
import functools
import sys
import threading
from _sitebuiltins import Quitter
from types import FrameType
from typing import NoReturn

PLAIN_EXIT = sys.exit
_exits_with_zero = False


def _main_frame() -> FrameType | None:
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and frame.f_back:
        frame = frame.f_back
    return frame


def _note(code: object) -> None:
    global _exits_with_zero
    if threading.current_thread() is threading.main_thread():
        _exits_with_zero = code is None or code == 0


@functools.wraps(PLAIN_EXIT)
def _exit(code: str | int | None = None, /) -> NoReturn:
    _note(code)
    PLAIN_EXIT(code)


def _quit(quitter: Quitter, code: str | int | None = None) -> NoReturn:
    """For the builtins `exit` and `quit`."""
    _note(code)
    _plain_quit(quitter, code)


# `sys.exit(main())` looks the function up before `main` makes an executor.
_program, sys.exit = _main_frame(), _exit
for _name, _value in list(_program.f_globals.items()) if _program else ():
    if _program and _value is PLAIN_EXIT:
        _program.f_globals[_name] = _exit
_plain_quit, Quitter.__call__ = Quitter.__call__, _quit  # type: ignore[assignment,method-assign]


def has_failed() -> bool:
    """Whether an exception has ended it, other than that of `sys.exit(0)` or `exit(0)`.

    The code of a bare `SystemExit` cannot be known, so that counts as a failure.
    """
    # At a prompt, an exception does not end the program.
    if _program is None or _program is _main_frame() or hasattr(sys, "ps1"):
        return False
    # A greenlet has a stack of its own.
    if "greenlet" in sys.modules and threading.main_thread().is_alive():
        return False
    has_returned = dis.opname[_program.f_code.co_code[_program.f_lasti]].startswith("RETURN_")
    return hasattr(sys, "last_value") or not (has_returned or _exits_with_zero)
