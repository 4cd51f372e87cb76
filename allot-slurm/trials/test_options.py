"""Each option that a command lists changes what it does. SubmitOptionsTest has the other three."""

import re

from slurm_pool import SlurmTestCase

SAMPLES = {
    "account": "brief",
    "delimiter": ";",
    "endtime": "2000-01-01",
    "format": "jobid",
    "Format": "partition",
    "jobs": "999999",
    "signal": "CONT",
    "sort": "-j",
    "starttime": "2999-01-01",
    "state": "completed",
    "states": "completed",
    "units": "G",
}
# An option must show in one of its command's uses.
USES = {
    "squeue": ["squeue {}"],
    "sacct": ["sacct {}", "sacct -P -o jobid,reqmem {}"],
    "sinfo": ["sinfo {}"],
    "sstat": ["sstat -o jobid,ntasks {} $job", "sstat -o jobid {}"],
    "sacctmgr": ["sacctmgr {} show account"],
    "scontrol": ["scontrol {} show job $job"],
    "seff": ["seff {} $job"],
    "scancel": [
        "id=$(USER=bob sbatch --parsable -HJ doomed --wrap :); scancel {} $id 2>&-; echo $?"
        "; squeue -h -o %t -j $id; scancel $id"
    ],
}
# The first two ask for what is always shown. The others aim a signal, as other trials show.
WITHOUT_EFFECT = ["sstat --allsteps", "seff --debug", "scancel --batch", "scancel --full"]


class Options(SlurmTestCase):
    def test_each_changes_the_answer(self) -> None:
        self.ok("sbatch -W --wrap true; sbatch -H -J a -a 1-3 --wrap true")
        code = "touch began; sleep 900"
        job = self.ok(f"sbatch --parsable -J z --mem=100M --wrap '{code}'").strip()
        self.ok("USER=bob sbatch -H -J b --wrap true")
        self.until((self.work / "began").exists)

        def answer(use: str, option: str) -> str:
            printed = self.bash(f"set +e; job={job}; exec 2>&1; {use.format(option)}").stdout
            # Times and a running job's figures move on.
            return re.sub(r"[ \d.:]*\d[.:]\d+", "", printed)

        silent = []
        for command, uses in USES.items():
            plain = [answer(use, "") for use in uses]
            listed = re.findall(r"(?m)^  --([\w-]+).*?( VALUE)?$", self.ok(f"{command} --help"))
            self.assertTrue(listed, command)
            for name, takes_value in listed:
                value = SAMPLES.get(name, "other" if takes_value else None)
                option = f"--{name}='{value}'" if value else f"--{name}"
                if all(answer(use, option) == old for use, old in zip(uses, plain, strict=True)):
                    silent.append(f"{command} --{name}")
        self.assertLessEqual({*silent}, {*WITHOUT_EFFECT})
