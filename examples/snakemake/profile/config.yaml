# Snakemake adds the path of each job's script to this command, and takes its exit code.
# That script takes half-written output for finished, so only Snakemake may run a job again.
cluster-sync: >-
  allot submit --lane batch --cwd . --env PATH --wait --at-most-once
  --slots {threads} --memory {resources.mem_mb}M --script
default-resources: [mem_mb=1024]
jobs: 50
retries: 2
