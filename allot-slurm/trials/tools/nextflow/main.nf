// Every process but MAKE meets its fault in its first attempt.
process MAKE {
  array 3
  input: val n
  output: stdout
  script: "echo $n"
}
process FAIL {
  errorStrategy 'retry'
  output: stdout
  script: "test ${task.attempt} = 2 || exit 3; echo 1"
}
process GROW {
  memory { 200.MB * task.attempt ** 2 }
  output: stdout
  script: "python3 -c 'b = bytearray(b\"x\") * (400 << 20)'; echo 1"
}
process SLOW {
  time { 1.m * task.attempt }
  output: stdout
  script: "test ${task.attempt} = 2 || sleep 900; echo 1"
}
process LOSE {
  errorStrategy 'retry'
  output: stdout
  script: "test ${task.attempt} = 2 || { echo \$ALLOT_TASK_ID >$launchDir/doomed; sleep 900; }; echo 1"
}
workflow {
  MAKE(Channel.of(1..6)).mix(FAIL(), GROW(), SLOW(), LOSE()).map { it.trim() as int }.sum().view { "sum: $it" }
}
