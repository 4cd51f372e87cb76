"""A client for allot, the weighted fair-share scheduler. Start at `Client` or `Executor`."""

from allot import _module_state, _own_code
from allot.client import Client
from allot.executor import Executor
from allot.files import LaneFiles
from allot.model import (
    AllotError,
    Attempt,
    Explanation,
    Job,
    JobInput,
    LongOutput,
    Output,
    Result,
    ResultPage,
    Submission,
    Task,
    TaskRequest,
)

__all__ = [
    "AllotError",
    "Attempt",
    "Client",
    "Executor",
    "Explanation",
    "Job",
    "JobInput",
    "LaneFiles",
    "LongOutput",
    "Output",
    "Result",
    "ResultPage",
    "Submission",
    "Task",
    "TaskRequest",
]

_module_state.watch()
# It goes before the other, which ends the search.
_own_code.watch()
