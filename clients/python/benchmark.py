"""Times the client on the pool of ALLOT_URL. It fills one lane, so use a pool made for it."""

import statistics
import sys
import time
import uuid
from collections.abc import Callable

from allot import Client, Executor, TaskRequest

SINGLE_CALLS = 1_000
MANY_TASKS = 100_000
PYTHON_CALLS = 10_000


def median_ms(call: Callable[[], object], calls: int = SINGLE_CALLS) -> float:
    times_ms = []
    for _ in range(calls):
        started = time.perf_counter()
        call()
        times_ms.append(1000 * (time.perf_counter() - started))
    return statistics.median(times_ms)


def report_rate(name: str, count_tasks: Callable[[], int]) -> None:
    started, cpu_before = time.perf_counter(), time.process_time()
    tasks = count_tasks()
    wall_s, cpu_s = time.perf_counter() - started, time.process_time() - cpu_before
    print(f"{name}: {tasks / wall_s:,.0f} a second, {1e6 * cpu_s / tasks:.1f} µs of CPU each")


def time_executor(executor: Executor) -> None:
    def squares(chunksize: int) -> int:
        numbers = range(PYTHON_CALLS)
        found = list(executor.map(lambda n: n * n, numbers, chunksize=chunksize))
        assert found == [n * n for n in numbers]
        return len(found)

    print(f"one Python call: {median_ms(lambda: executor.submit(abs, 1).result(), 100):.0f} ms")
    report_rate("Python calls, a task each", lambda: squares(1))
    report_rate("Python calls, 100 to a task", lambda: squares(100))


def main(lane: str) -> None:
    pool = Client()
    with Executor(lane, pool) as executor:
        time_executor(executor)
    job = uuid.uuid4().hex
    # No peer has this label, so running the tasks takes nothing from the measurement.
    task = TaskRequest(lane, ["echo", "hello"], needs=["no-such-label"], job=job)
    task_id = str(pool.submit([task])[0].id)
    print(f"submit one: {median_ms(lambda: pool.submit([task])):.2f} ms")
    print(f"read one: {median_ms(lambda: pool.task(task_id)):.2f} ms")
    report_rate("submit many", lambda: sum(s.stored for s in pool.submit([task] * MANY_TASKS)))
    cursor = pool.results(lane)
    while cursor.tasks or cursor.more:
        cursor = pool.results(lane, cursor.next)
    pool.cancel_job(lane, job)

    def read_results() -> int:
        page, count = cursor, 0
        while (page := pool.results(lane, page.next)).tasks:
            count += len(page.tasks)
        return count

    report_rate("read many", read_results)


if __name__ == "__main__":
    main(sys.argv[1])
