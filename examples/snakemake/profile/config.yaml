# Snakemake adds the path of each job's script to this command, and takes its exit code.
cluster-sync: >-
  allot submit --lane batch --cwd . --env PATH --wait
  --slots {threads} --memory {resources.mem_mb}M --script
default-resources: [mem_mb=1024]
jobs: 50
