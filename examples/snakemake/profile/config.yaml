# Snakemake adds the path of each job's script to this command, and takes its exit code.
# Only Snakemake runs a job again, and an outage must not make it think that one has failed.
cluster-sync: >-
  exec sh -c 'exec bash "$0"
  allot submit --lane batch --cwd . --env PATH --wait --at-most-once --patience 1d
  --slots {threads} --memory {resources.mem_mb}M'
jobscript: job.sh
default-resources: [mem_mb=1024]
jobs: 50
retries: 2
