<!-- Only names the jars of Nextflow, for .ci/check-slurm to copy. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.allot</groupId>
  <artifactId>nextflow-trial</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>io.nextflow</groupId>
      <artifactId>nextflow</artifactId>
      <version>24.10.0</version>
    </dependency>
  </dependencies>
</project>
