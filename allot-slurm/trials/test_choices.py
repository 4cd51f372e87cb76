"""Which jobs a command takes, and what a job takes from its caller."""

from slurm_pool import SlurmTestCase


class Choices(SlurmTestCase):
    lanes = """
    lanes:
      batch: {weight: 1}
      research: {weight: 1, lanes: {batch: {weight: 1}, long: {weight: 1}}}
      interactive: {weight: 1, lanes: {recommendations: {weight: 1}, long: {weight: 1}}}
    """

    def tearDown(self) -> None:
        self.ok("scancel --me")

    def test_scancel_takes_one_lane(self) -> None:
        printed = self.ok("""
            for lane in batch research/{batch,long}; do sbatch -QH -A $lane --wrap true; done
            scancel -A batch
            scancel -A long || echo refused
            squeue -ho %a""")
        self.assertEqual(printed.split(), ["refused", "research/batch", "research/long"])

    def test_scancel_takes_a_name_whole(self) -> None:
        printed = self.ok("""
            for name in a a,b c; do sbatch -QH -J $name --wrap true; done
            scancel -n c -n a,b
            squeue -ho %j""")
        self.assertEqual(printed.split(), ["a", "c"])

    def test_scancel_heeds_or_refuses_all_that_narrows_it(self) -> None:
        job = self.ok("sbatch --parsable -H -a 1-9%2 --wrap true").strip()
        self.ok(f"SCANCEL_STATE=RUNNING scancel --me; SCANCEL_NAME=x scancel {job}")
        self.fails("SCANCEL_STATE=PENDING scancel")
        self.fails("scancel -u bob --me")
        self.assertIn("SCANCEL_QOS", self.fails("SCANCEL_QOS=low scancel --me"))
        self.assertIn("--clusters", self.fails(f"scancel -M other {job}"))
        self.assertEqual(self.ok("squeue -ho %i"), f"{job}_[1-9%2]\n")
        self.assertEqual(self.ok("SQUEUE_NAMES=x squeue -h"), "")
        self.assertEqual(self.ok('scancel "$(squeue -ho %i)"; squeue -h'), "")

    def test_the_variables_of_sbatch_and_sacct(self) -> None:
        job = self.ok("SBATCH_WAIT=0 timeout 100 sbatch --parsable -H --wrap true").strip()
        self.assertRegex(self.ok(f"SLURM_TIME_FORMAT=%s sacct -nP -o submit -j {job}"), r"^\d+\n$")
        self.assertIn("SBATCH_CONTAINER", self.fails("SBATCH_CONTAINER=x sbatch --wrap true"))
        self.assertEqual(self.bash("SLURM_EXIT_ERROR=63 sbatch absent").returncode, 63)

    def test_no_token_goes_with_export_none(self) -> None:
        printed = self.ok("""
            for names in NONE NONE,ALLOT_TOKEN; do
              sbatch -QW --export=$names -o out --wrap 'echo token:${ALLOT_TOKEN:+yes}'; cat out
            done""")
        self.assertEqual(printed.split(), ["token:", "token:yes"])

    def test_no_secret_is_stored_in_clear(self) -> None:
        self.ok("API_TOKEN=hunter-on-disk sbatch -QH --wrap true")
        self.assertEqual(self.bash(f"grep -rl hunter-on-disk {self.folder}/allot").stdout, "")

    def test_a_stored_secret_outlasts_its_pool_key(self) -> None:
        send = "allot submit --lane batch --key once --env API_TOKEN=hunter-of-old -- true"
        first = self.ok(send)
        job = self.ok("""
            key=../allot/pool/pool.key
            export API_TOKEN=hunter-of-old
            sbatch --parsable -H -o out --open-mode a --wrap 'echo $API_TOKEN; exit 1'
            cp $key old
            allot keygen new >&2
            for keys in "old new" "new old" new; do
              cat $keys >$key
              timeout 90 bash -c "until allot keys --key $key; do sleep 1; done" >&2
            done""").strip()
        self.kill_peers(0, 1, 2)
        self.allot("up")
        self.assertEqual(self.ok(send), first)
        printed = self.ok(f"""
            allot backup saved >&2
            scontrol release {job}
            allot job wait {job} >&2 || :
            allot job rerun --wait {job} >&2 || :
            cat out
            grep -rl hunter-of-old ../allot saved || :""")
        self.assertEqual(printed, "hunter-of-old\n" * 2)

    def test_a_value_is_not_dropped_for_being_a_scratch_folder(self) -> None:
        self.ok("SLURM_TMPDIR=/x SCRATCH=/x sbatch -QW -o out --wrap 'echo $SCRATCH/results'")
        self.assertEqual(self.ok("cat out"), "/x/results\n")

    def test_a_job_reaches_the_pool_that_its_caller_found(self) -> None:
        self.ok("""unset ALLOT_URL ALLOT_TOKEN
            sbatch -QW --export=ALL,XDG_STATE_HOME=/absent --wrap 'sbatch -QW --wrap true'""")
        printed = self.ok("""allot cert --key ../allot/pool/pool.key >pool.crt
            ALLOT_CA=pool.crt srun -D / printenv ALLOT_CA""")
        self.assertEqual(printed, f"{self.work}/pool.crt\n")

    def test_tools_read_whole_accounts(self) -> None:
        """These are Snakemake's calls."""
        lane = "interactive/recommendations"
        self.ok("USER=cy sbatch -QW -A recommendations --wrap true")
        self.assertEqual(self.ok("sacct -nu cy -o Account%20").split()[0], lane)
        listed = set(self.ok("sacctmgr -n -s list user cy format=account%20").split())
        self.assertEqual(listed & {lane, "recommendations", "long"}, {lane, "recommendations"})

    def test_no_job_of_snakemake_starts_twice(self) -> None:
        (self.work / "Snakefile").write_text(
            'rule a:\n  output: "a"\n  shell: "touch a; '
            'test -e once || {{ touch once; scontrol requeue $SLURM_JOB_ID || touch refused; }}"\n'
        )
        self.ok("snakemake -j1 --cluster-sync 'sbatch -W'; ls refused")

    def test_singletons_that_are_sent_at_once_take_turns(self) -> None:
        self.ok("""
            for i in 1 2 3 4; do
              sbatch -QW -d singleton --wrap 'mkdir busy && sleep 1 && rmdir busy && echo >>ran' &
            done; wait""")
        self.assertEqual(self.ok("wc -l <ran"), "4\n")

    def test_scancel_starts_no_job_of_a_chain_that_it_cancels(self) -> None:
        for choice in "-n chain -t PENDING", "-n chain", "$ids":
            starts = self.ok(f"""
                last=$(sbatch --parsable -J chain --wrap 'sleep 900'); first=$last; ids=$last
                for i in $(seq 12); do
                  last=$(sbatch --parsable -J chain -d afterany:$last --wrap true)
                  ids="$ids $last"
                done
                scancel {choice}; scancel $first
                sacct -nXPj ${{ids// /,}} -o start""").split()
            self.assertEqual(len(starts), 13)
            self.assertLessEqual(sum(":" in each for each in starts), 1, choice)

    def test_an_earlier_attempt_cannot_write_into_the_output(self) -> None:
        """The descriptor stands for an attempt on a peer that was cut off."""
        printed = self.ok("""
            ln -s real link
            for file in plain link; do
              sbatch -QW -o $file --wrap '[ $SLURM_RESTART_COUNT ] && exec echo second
                echo $SLURM_JOB_ID; sleep 900' &
              until [ -s $file ]; do sleep 0.1; done
              exec 5>>$file
              scontrol requeue $(cat $file); wait $!
              echo late >&5; cat $file
            done""")
        self.assertEqual(printed, "second\n" * 2)

    def test_output_replaces_a_file_under_noclobber(self) -> None:
        self.ok("echo old >out; env SHELLOPTS=noclobber sbatch -QW -o out --wrap 'echo new'")
        self.assertEqual(self.ok("cat out"), "new\n")

    def test_a_script_that_would_be_misread_is_refused_or_warned_of(self) -> None:
        for body, code, said in (
            ("#SBATCH -n1\nname=a\r\necho $name\n", 1, "DOS line breaks.*line 3"),
            ("#SBATCH --job-name\n#SBATCH --array=1-3\n", 255, "requires an argument"),
            ("#SBATCH -o ~/logs/x\n", 255, "no shell expands"),
            ("#SBATCH -e /data/$USER/x\n", 255, "no shell expands"),
            ("set -e\n#SBATCH --array=1-3\n", 0, "not read, as it follows a command"),
            ("\u200b#SBATCH --array=1-3\n", 0, "not read"),
            ("#sbatch --array=1-3\n", 0, "not read"),
        ):
            with self.subTest(body):
                (self.work / "s").write_bytes(("#!/bin/sh\n" + body).encode())
                done = self.bash("sbatch --test-only s")
                self.assertEqual(done.returncode, code)
                self.assertRegex(done.stderr, said)

    def test_elements_can_follow_a_plain_job(self) -> None:
        self.ok("sbatch -W -a 0-1 -d aftercorr:$(sbatch --parsable --wrap true) --wrap true")
