"""Stories for `checks/replies.py`."""

from blackbox.record import Json
from tests.planted import allowed, breaks
from tests.sample import Sample, request


@breaks("no_internal_error")
def server_error(s: Sample) -> None:
    s.call(5, "GET /v1/status", {"error": {}}, status=500)


@breaks("errors_are_explained")
def no_time_to_retry(s: Sample) -> None:
    s.fail(5, "GET /v1/ledger", 503, retry_after=None)


@breaks("errors_are_explained")
def no_cause(s: Sample) -> None:
    s.call(5, "GET /v1/ledger", {"text": ""}, status=400)


@breaks("errors_are_explained")
def refusal_under_200(s: Sample) -> None:
    s.call(5, "POST /v1/tasks", {"tasks": [{"status": "refused"}]}, {"tasks": [request(2)]})


def _team_reads(s: Sample, lane: str, path: str, reply: Json) -> None:
    s.call(4, "POST /v1/tokens", {}, {"name": "team", "lane": lane})
    s.call(10, f"GET {path}", reply, actor="team")


@breaks("tokens_keep_to_their_lanes")
def foreign_task(s: Sample) -> None:
    _team_reads(s, "b", "/v1/tasks/t1", s.task)


@breaks("tokens_keep_to_their_lanes")
def foreign_usage(s: Sample) -> None:
    _team_reads(s, "b", "/v1/usage", {"lanes": [{"lane": "a"}]})


@breaks("tokens_keep_to_their_lanes")
def revoked_token_works(s: Sample) -> None:
    s.call(5, "DELETE /v1/tokens/team", {})
    _team_reads(s, "a", "/v1/tasks/t1", s.task)


@allowed
def own_task(s: Sample) -> None:
    _team_reads(s, "a", "/v1/tasks/t1", s.task)


def _name_borrower(s: Sample, waiting: int) -> None:
    s.call(4, "POST /v1/tokens", {"token": "secret"}, {"name": "team", "lane": "a"})
    lanes, borrowers = [{"lane": "a", "waiting": waiting}], [{"lane": "b", "slots": 1}]
    s.call(5, "GET /v1/status", {"slots": 4, "lanes": lanes, "borrowers": borrowers}, actor="team")


@allowed
def waiting_team_is_told_who_borrows(s: Sample) -> None:
    _name_borrower(s, waiting=1)


@breaks("tokens_keep_to_their_lanes")
def idle_team_is_told_who_borrows(s: Sample) -> None:
    _name_borrower(s, waiting=0)
