"""A client for allot, the weighted fair-share scheduler. Start at `Client`."""

from allot.client import Client
from allot.model import (
    AllotError,
    Explanation,
    Job,
    Output,
    Result,
    ResultPage,
    Submission,
    Task,
    TaskRequest,
)

__all__ = [
    "AllotError",
    "Client",
    "Explanation",
    "Job",
    "Output",
    "Result",
    "ResultPage",
    "Submission",
    "Task",
    "TaskRequest",
]
