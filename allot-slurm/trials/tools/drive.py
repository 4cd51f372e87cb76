"""drive.py TOOL CASE: runs `work CASE` through a tool, as its users would, and prints what it said.

The last line is "result: 42", "cancelled", or "error: " and the tool's own words.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOOL, CASE = sys.argv[1:3]
WORK = [str(HERE / "work"), CASE]
MINUTES = 1 if CASE == "limit" else 20
LOSES_ITS_PEER = CASE in ("death", "outage")


def await_start() -> None:
    while not Path("starts").exists():
        time.sleep(0.2)


def with_submitit() -> str | None:
    import submitit

    executor = submitit.AutoExecutor("logs")
    assert executor.cluster == "slurm"
    executor.update_parameters(timeout_min=MINUTES)
    with executor.batch():
        job = executor.submit(subprocess.check_output, WORK, text=True)
        other = executor.submit(pow, 2, 5)
    assert other.result() == 32
    if CASE == "cancel":
        await_start()
        job.cancel()
        assert job.get_info(mode="force")["State"] == "CANCELLED"
        return None
    return str(job.result())


def with_checkpoint() -> str:
    import submitit

    class Resumable(submitit.helpers.Checkpointable):
        def __call__(self) -> str:
            return subprocess.check_output([WORK[0], "death"], text=True)

    executor = submitit.AutoExecutor("logs")
    executor.update_parameters(timeout_min=MINUTES)
    return str(executor.submit(Resumable()).result())


def with_dask() -> str | None:
    import dask
    from dask_jobqueue import SLURMCluster
    from distributed import Client

    # Otherwise it waits for another worker without end, under Slurm too.
    dask.config.set({"distributed.scheduler.no-workers-timeout": "5s" if CASE == "limit" else None})
    result = None
    with (
        # If an sbatch has failed, closing the cluster trips an assertion of Dask's own.
        contextlib.suppress(AssertionError) if CASE == "outage" else contextlib.nullcontext(),
        SLURMCluster(
            cores=1,
            memory="1GB",
            walltime=f"{MINUTES}:00",
            scheduler_options={"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"},
            worker_extra_args=["--host 127.0.0.1", "--no-dashboard"],
        ) as cluster,
        Client(cluster) as client,
    ):
        # Dask cancels a job whose worker has been away for 15 s, and only this replaces it.
        if LOSES_ITS_PEER:
            cluster.adapt(minimum=1, maximum=1)
        else:
            cluster.scale(1)
        client.wait_for_workers(1)
        future = client.submit(subprocess.check_output, WORK, text=True)
        if CASE == "cancel":
            await_start()
        else:
            result = str(future.result())
    return result


def with_parsl() -> str | None:
    import parsl
    from parsl.executors import HighThroughputExecutor
    from parsl.launchers import SrunLauncher
    from parsl.providers import SlurmProvider

    def work(words: list[str]) -> str:
        import subprocess

        return subprocess.check_output(words, text=True)

    executor = HighThroughputExecutor(
        address="127.0.0.1",
        max_workers_per_node=1,
        heartbeat_period=5,
        heartbeat_threshold=30,
        # By default, Parsl gives up for good if sbatch takes over 10 s, as it can on a busy host.
        provider=SlurmProvider(
            walltime=f"00:{MINUTES:02}:00", launcher=SrunLauncher(), cmd_timeout=120
        ),
    )
    retries = int(LOSES_ITS_PEER)
    with parsl.load(parsl.Config(executors=[executor], retries=retries, usage_tracking=0)):
        future = parsl.python_app(work)(WORK)
        if CASE == "cancel":
            await_start()
            return None
        return str(future.result())


def with_snakemake() -> str | None:
    Path("Snakefile").write_text(
        f"rule work:\n  output: 'answer'\n  resources: runtime={MINUTES}, slurm_extra='--qos=low'\n"
        f"  shell: \"'{WORK[0]}' {CASE} >{{output}}\"\n"
    )
    command = ["snakemake", "--slurm", "--jobs", "2", f"--retries={LOSES_ITS_PEER:d}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as snakemake:
        if CASE == "cancel":
            await_start()
            snakemake.send_signal(signal.SIGINT)
        log = snakemake.communicate()[1]
    if CASE == "cancel":
        return None
    if snakemake.returncode != 0:
        raise RuntimeError(log)
    return Path("answer").read_text()


def with_batchtools() -> str | None:
    command = ["Rscript", str(HERE / "batchtools.R"), *WORK, str(MINUTES)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
    return None if CASE == "cancel" else done.stdout.split()[-1]


if __name__ == "__main__":
    os.environ["PATH"] += os.pathsep + str(Path(sys.executable).parent)
    try:
        result = globals()["with_" + TOOL]()
        print("cancelled" if result is None else f"result: {result.strip()}")
    except Exception as error:
        print("error:", type(error).__name__, *str(error).split())
